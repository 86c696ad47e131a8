# A hit within a window chunk reads zeros

Found by an independent tester (a model), on real servers with a Gemma 4 model. After an eviction, all 8 hits that ended within a window chunk were wrong.

**Cause.** vLLM copies the null page into a chunk in place of each page that has left the window. The store filter required only the pages that a hit reads
if it ends with the chunk. But a group with larger heads has shorter chunks, and a hit can end with one of those. Nothing checked the load.

**Fix.** One function states which pages a stored chunk holds. The store filter requires them, and the lookup shortens each hit that would read another page.
The block format is now 2, because an engine of format 1 could store what it had computed from such a hit.

**Other options.** Storing only chunks without a null page is simpler, but a window below `block_tokens` frees its first pages before the chunk is complete,
so generated tokens would rarely be stored. A key that names the filled pages needs one lookup for each possible count. Neither was built.

**The same kind elsewhere,** by reading. The direct connector and LMCache's accept only groups that keep all pages. A block of SGLang is one page, or a part of one.

**Test.** `test_vllm_filled_pages.py` poisons the null page, with random page sizes, windows, steps, retention intervals, drafters and evictions. Without the fix, 4 of its 18 seeds fail;
with it, 150 pass. A first generator with uniform choices failed only 3 of 60.

**A wrong guess.** With `extra_retained_tokens`, the test found wrong reads without any load: vLLM's own hits omit those tokens. They serve drafters that the tier refuses.

**Cost.** The tier misses the blocks of 0.4.0. With a window below `block_tokens`, a hit can be up to one block shorter, or miss if no earlier window is stored.
