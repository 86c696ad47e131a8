# transformers models that compute differently share an identity

Found by an independent tester (a model). In each case another model restored 8 of 8 blocks, with logit errors of up to 5.9.

| Cause | Fix |
|---|---|
| `quantize_dynamic` moves the linear weights into a private `ScriptObject`, which was not hashed | A module with such an object is refused, which includes a TorchScript module |
| A traced function passed as stateless | Only known kinds of callable are accepted |
| `modules()` omits the further positions of a shared module | The identity has them |
| The settings of a `torch.autocast` decorator are in its wrapper's closure | The identity has these, and each number and dtype in a closure |
| A program can register another function under the name `sdpa` | Registered attention, mask and expert functions are checked like `forward` methods |

**Test.** `test_transformers_patches.py`, from `test_dynamic_quantization_is_refused` on.

**Cost.** The identity of every model changes, so earlier blocks miss.
