# 10.63: three more steps on users' input were not linear

- **Found by** an audit after [10.50](bug-10.50-quadratic-normalization.md): generated worst cases for 91 regular expressions, and 209 requests at the limits to a real ring, beside a probe of its event loop. The machine was shared.

| Input | Stall | Cause | Fix |
|---|---|---|---|
| Metadata with integers of 4,300 digits | 0.9 s for one request; 9 s for a batch of 2 MB | The pattern for floats started again at each digit. | It starts only at a number's first digit. |
| A NaN after 20,000 members, 900 levels deep | 0.6 s, without a token | The search for the error's path passed each value through a generator for each level. | One stack. |
| `X-Forwarded-For` with 40,000 trusted addresses | By reading | Each hop copied the rest. | At most 64 hops. |

- **Linear, but slow.** A body of 250 KB with only floats above 2^53 takes 0.1 s, for their `Decimal`. A batch of 4 MiB of filters with integers of 4,300 digits stalls for 0.3 s, because 32 filters are encoded between two yields.
- **Tests.** `tests/unit/http/test_linear_cost.py`.
