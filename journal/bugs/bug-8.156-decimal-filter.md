# 8.156: a Decimal in a filter missed the equal value from a Parquet file

- **Found by** a model comparing each value type through the clients, `import` and 0.4.0. A regression of 8.10, never released.
- **Cause.** 8.10 made the clients send a number. `import` stores text, as the clients of 0.4.0 do.
- **Fix.** Equality, `in` and `not_in` list both forms. The text must have the same scale, as in 0.4.0.
- **Cost and limit.** A `Decimal` counts twice in a list's limit. As a bound it is a number, which no text satisfies; 0.4.0 put "10" before "9".
- **Test.** `test_decimal_matches_number_of_a_client_and_text_of_import` in `tests/unit/client/test_stored_forms.py`.
- **A second model** found that a Series, a NumPy array or an Arrow array of decimals in `in` or `not_in` still missed the text. Each is now treated like a list: `test_array_of_decimals_matches_like_a_list`.
