# Accepted maximum ages had no effect

Found by an independent tester (a model). With six spellings, a node started without a warning and served blocks past their age.

**Cause.** Any text before the last `=` was a tenant, the second spelling of a table replaced the first, and a flag was compared only with the file.

**Fix.** A name that looks like a list, a pattern or a setting is refused, and `literal:` expresses every name. Both spellings of a table are merged.
A flag must keep the variable's tenants too.

**Test.** `an_error_in_the_file_names_its_cause`, `every_tenant_name_can_have_a_limit_in_either_spelling_of_the_table` and `invalid_flags_are_named`.

**Cost.** A file with such a name needs `literal:`. Nothing on the data path.
