# 8.200: two whole files were refused as failed exports

- **Found by** a model testing the fix of [3.4](bug-3.4-truncated-backup.md), which caused both.
- **Symptom.** No option imported an empty JSON Lines export. An export that pandas saved as `id,title,...` was called truncated if its last title had a comma.
- **Cause.** The check for an empty file ignored `--partial-export`. Any quoted cell after an unquoted id counted as the mark of a continued export.
- **Fix.** That option accepts an empty file, and the message names it. The mark needs a quoted publisher name and a quoted source.
- **Rejected.** A complete gzip stream does not prove an empty export whole: `gzip` also writes one after a killed export.
- **Tests.** `test_empty_part_of_export_is_imported_on_request`, `test_export_saved_with_quoted_title_after_id_is_whole`.
- **A second model** cut an export in each text format at every character. Only those with all rows whole were accepted. `sync --partial-export` still refuses an empty file.
