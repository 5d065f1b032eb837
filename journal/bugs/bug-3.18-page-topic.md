# The page searched for another topic

Found by a model testing the web page. A column of `0,7` became twice as many integers, a scroll moved a
slider, and a change of Top dropped "More like this".

**Cause.** The check for commas knew no line breaks. Chromium moves a slider at the start of a touch.
Submitting never read `like`.

**Fix.** A comma between integers is refused in a list with any other separator. A cancelled pointer restores
the topic. `like` lasts until the topic is edited. Only Chromium was tested.

**Test.** `tests/unit/http/test_page.py`
