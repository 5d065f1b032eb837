"""`harvest`: the datasets of a DCAT, CKAN or schema.org catalog, as rows for `sync`."""
