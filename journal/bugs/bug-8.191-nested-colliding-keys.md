# 8.191: keys that became equal inside a container lost a value

- **Found by** a model testing the fix of [8.185](bug-8.185-colliding-metadata-keys.md).
- **Symptom.** In a dataclass, a `date` key beside its ISO text lost one value. So did such keys in a `Struct`, an attrs class, a set, an enum or an object array.
  A `MultiDict` lost a value there, and a condition in a filter. `import` kept one of two equally named fields of a Parquet struct.
- **Cause.** `msgspec.to_builtins` converts a whole container, and merges equal keys before the client's check. The others were copied into a `dict`.
- **Fix.** The JSON encoder writes every key, so the client refuses a container that has fewer keys after the conversion. The other copies refuse a repeated key. The client also refuses `1` beside `"1"`, of which a real peer of 0.4.0 kept one value.
- **Rejected.** A traversal of our own would have to repeat msgspec's rules for each type, such as renamed and omitted fields.
- **Cost.** Such a container is encoded up to twice more. Plain dictionaries and lists are not.
- **Tests.** `test_keys_that_collide_in_a_container_are_refused`, `test_filter_with_a_repeated_key_is_refused`, `test_struct_with_a_repeated_field_name_is_refused`.
- **A second model tried** 384 combinations of a key or value and a container. The fix changed none, and all that 0.4.0 encoded are still accepted.
