# One rule for words

## Problem

The rule of 0.6.0 was three library calls: NFKC, `casefold` and `\w`. It was [quadratic](bugs/bug-10.50-quadratic-normalization.md),
[split words at marks](bugs/bug-10.51-words-split-at-marks.md), and [followed the interpreter](bugs/bug-10.52-words-depend-on-python.md).

## Options

Nanoseconds for each byte of 16 KB of text, the best of 5 runs, on a shared machine. ASCII text is not folded in any of them.

| | French | Vietnamese | Hindi | Chinese | Russian | Korean | Unordered marks |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 12 | 10 | 51 | 50 | 5.6 | 3.7 | 10,500 |
| `str.translate` with a lazy table, and patterns for marks | 40 | 121 | 41 | 28 | 46 | 34 | 138 |
| **A kernel with a table** | 6.0 | 7.3 | 3.8 | 3.3 | 5.0 | 10 | 8.8 |

The second was written first, on the wrong guess that `translate` is as fast as `normalize`. It also holds the GIL.
The Stream-Safe Text Format was not built: it bounds the sort, but leaves the interpreter's tables.

- The kernel decomposes and never composes, since equality needs only one normal form. Korean pays for that.
- It orders marks by one pass for each combining class that occurs, of which there are 55. numba's quicksort has a quadratic worst case.
- Only the classes of characters are shipped, because only they can change between versions of Unicode. Decompositions and case folding
  of assigned characters are stable, so the table takes them from the interpreter, in 70 ms at the start. The version is 14, that of the oldest supported Python.
- A later character counts as a caseless letter, so that a new ideograph does not split its word. In the symbol blocks it separates, as a new emoji should.
- `ı` equals `i`. Otherwise `DİYARBAKIR` misses "Diyarbakır". The price is that `kir` finds "kır".
- Thai was split at its vowel signs, by accident. A phrase without spaces is now one word, as in Chinese.

## Two releases

Even an ASCII operand has other matches now, so no `words` filter is safe across releases. The new tests have another tag, which 0.6.0 cannot decode,
and the entry peer refuses with 400 while a searched range has a live member of 0.6.0. A new member refuses the old tag as `overloaded`:
a coordinator of 0.6.0 would count any other error as an outage of the range, and hold back its other clients' reads. The clients then try another URL.
Answering by the old rule would have kept the quadratic code, and a second index.
