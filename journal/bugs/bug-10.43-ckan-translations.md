# 10.43: CKAN's translations replaced correct keywords and organizations

- **Found by** an independent tester's script.
- **Cause.** Any value of a translated field beat the plain one, even JSON text or another language. An organization's `id` and `url` also passed as language tags.
- **Fix.** JSON text is decoded. The requested language comes first, then the plain value, then any other. Titles and descriptions keep the order of 0.6.0, so their vectors stay. A name's language map needs a two-letter tag other than `id`.
- **Test.** `test_ckan_translation_replaces_a_value_only_in_the_requested_language`, `test_id_of_a_publisher_is_no_name`.
