# 10.30: a failed probe for CKAN hid a document

- **Found by** an independent tester's script, whose server answers unknown paths with 500.
- **Cause.** Only a refusal made the command try the given URL.
- **Fix.** Any failure does. The root of a CKAN site can answer with DCAT and other sources, so the URL is not tried first, and after a 5xx nothing is withdrawn. A trailing `?` skips the probe.
- **Tests.** `test_failed_probe_for_ckan_does_not_hide_a_document`.
