# 8.151: the page understated the total while ranges were down

- **Found by** a model testing the page. With no live range, it showed "0 descriptors".
- **Cause.** The total counts only ranges with a live leader, and did not say so.
- **Fix.** It is shown as a lower bound, such as "≥70". "Peers known to be up" already is one.
- **Test.** `test_leaderless_range_raises_an_alert_and_is_not_counted` in `tests/unit/http/test_page.py`.
- **A second model** found that a gap in the map, as during `recover`, still gave an exact total. It is now a lower bound too: `test_total_is_a_lower_bound_while_the_map_has_a_gap`.
