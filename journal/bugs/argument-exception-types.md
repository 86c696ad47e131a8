# Two Python arguments raised undocumented exceptions

Found by an independent tester (a model).

- **Symptom.** `derive_keys` raised `NotImplementedError` for a memoryview of a ctypes integer array.
- **Cause.** `memoryview.tolist` refuses a format with a byte order.
- **Fix.** Such a view is unpacked with `struct`.
- **Test.** `test_memoryview_of_a_ctypes_array_gives_the_keys_of_its_tokens`.
- **Cost.** None for other arguments.

**Open.** An integer argument beyond 128 bits raises `OverflowError` instead of `ValueError`, because PyO3 converts it before the range check. No fix was tried.
`test_integer_argument_beyond_128_bits_raises_value_error` is the expected failure.
