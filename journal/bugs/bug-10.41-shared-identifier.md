# 10.41: datasets with their own landing pages became invalid for sharing an identifier

- **Found by** an independent tester's script.
- **Cause.** The first identifier was the source even if it named a grant. Once it was published, nothing was renamed. Release 0.6.0 used the landing page.
- **Fix.** Listed datasets that share an identifier have their landing pages as sources, and count apart toward the total. The name of an identifier without a value ranks below the landing page.
- **Cost.** If the identifier was published while one dataset had it, that source stays, and is named as mentioned.
- **Test.** `test_datasets_that_share_an_identifier_have_their_landing_pages_as_sources`, `test_name_of_an_identifier_scheme_is_no_source`.
