# 10.28: one bad record refused a whole catalog

- **Found by** an independent tester's script, with the identifier `N/A`, a lone surrogate in JSON-LD, and a numeric `id`.
- **Cause.** `sync` validated the source again, and the RDF parser reads a document as a whole.
- **Fix.** A placeholder is no identifier. After a failed parse of JSON-LD or RDF/XML, each part is parsed alone, and what fails invalidates its dataset. A list of known bad values was rejected: 14 of 24 odd values that were tried failed the parser. A syntax error in JSON, XML or Turtle still refuses the document, and names its line.
- **Tests.** `test_generated_catalogs.py`, `test_invalid_record_leaves_the_others_valid`, `test_empty_xml_literal_is_no_value`.
