# A required topic space

## The problem

Release 0.5.0 refused a *wrong* declaration, but declaring was optional. A publisher with another model of the same size, who had not heard of the option, spoiled everyone's results unnoticed.

## Options

| Option | Verdict |
|---|---|
| Require a declaration whenever `topic_space` is not `default` | Rejected. An upgrade would stop the publishers of existing exchanges. |
| An option of `serve` | Rejected. One operator who omits it opens the whole exchange. |
| Let clients read the name from `/v1/exchange` | Rejected. That checks nothing. |
| A manifest field that `init` sets when it is given `--topic-space` | **Chosen.** |

The field is absent unless it is true, so no existing digest changes. Release 0.5.0 would drop it when it reads a file, and then issue credentials with another digest.
So the three files that hold such a manifest have the format version 3, which that release refuses. We confirmed this with its `issue-peer`.

Only registrations need the declaration. A query with foreign vectors harms nobody else, and the page could only echo the exchange's name. Deletions and cancellations carry no new vector.

`bench` does not take the name from `cluster.json`, because its synthetic vectors are exactly what such an exchange should refuse; it has its own `--topic-space`.
`demo` names its space but does not require it, since its vectors are typed by hand.

The tests are in `tests/unit/http/test_topic_space.py`.
