# 10.45: repairing RDF/XML changed the XML literals of other records

- **Found by** an independent tester's reading.
- **Cause.** The repaired tree was serialized again, with other prefixes and declarations. They are part of a literal's value, so descriptions and vectors changed.
- **Fix.** Tags and unchanged elements keep their original bytes.
- **Test.** `test_repair_of_rdf_xml_changes_no_other_record`.
