# Mistyped filters

## The problem

Any text is a valid key or value, so a typing mistake was a valid filter. `--filter 'metadata.licence = CC0'` looked for `" CC0"` in the field `"licence "`, found nothing and exited with 0.
On the page, `updated ≥ 06/01/2020` and `size ≥ 10 000` were compared as text, and the wrong rows were called exact.

## Options

| Option | Verdict |
|---|---|
| Do what the user meant | Rejected. `=>5` may be a comparison or the stored text `>5`, and `06/01/2020` is two different days. A wrong guess is again a silent wrong answer. |
| Refuse all text that resembles another condition | Rejected for values. `Smith, J.`, `MIT OR Apache-2.0` and URLs with `&id=` are real values, and their filters worked. |
| Warn when an answer is empty | Rejected. A script does not see it, and a wrong bound or "is not" gives a full answer. |
| Refuse by syntax where that is almost certain, and otherwise by evidence | **Chosen.** |

- Another operator, a stray space or a leading quotation mark is always refused. Evidence would not do here: one stored `"CC0 "` would hide the mistake.
- A value that resembles a list, a range, a wildcard or a localized number is refused only if a query for that value alone finds nothing, and is not partial. The command sends that query only after an empty answer.
  The page sends it first, because a mistake in "is not" or in one of several "is" leaves the answer full.
- A bound has no such evidence, since it need not be a stored value. The peer refuses the common localized forms, which covers both clients and the command's JSON.
  The page is stricter, because retyping costs little there: a bound with digits must be a number, an ISO date, or one word that starts with a letter.
- Literal text stays reachable: JSON in the command, `{"text": ...}` as a bound, and quotation marks on the page. Equality in the API is never second-guessed.

A misspelt field or value, such as `license` for `licence`, still gives an empty answer. So does `1.000` for a thousand, which is a valid number.

## What failed

The first pattern for a second condition refused `source=https://a.test/?id=1&page=2` when it matched nothing, and the one for `year[gte]=` refused a field named `in`. Both are now tests.

## Pasted vectors

The page replaced every bracket by a space, so R's `[1]` became a coordinate, and 15 numbers passed as 16. It now checks each index against the count of numbers before it, which also catches a lost line,
and refuses any other number after a closing bracket. It took `0.7, 0.9, 0,0,0` for decimal commas because of the spaces. Commas are now separators if every gap has one, and the list has a point or a run of commas.

## Tests

`tests/unit/client/test_filter_mistakes.py` runs the filter that each refusal suggests, and checks that it finds the row. The page's cases are in `tests/unit/http/test_page.py`.
