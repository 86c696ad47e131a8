# Engines with and without quantized activations shared blocks

Found by a model that read vLLM 0.36's code. With a simulated forward pass, an engine whose `--quantization-config` had `"activation": null` loaded all 128 tokens of one without that key.

**Cause.** An absent key selects the method's default, such as FP8 activations, and `null` selects 16 bits. vLLM keeps the difference in `QuantSpec.fields_set`,
which its `repr` omits. The identity had only that `repr`.

**Fix.** The identity has the explicit keys of each spec.

**Test.** `test_explicit_null_activation_is_in_the_identity`.

**Cost.** The identity of each vLLM engine changes once.
