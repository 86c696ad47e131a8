# Unfinished small writes refused a large block

- **Found by** the tests of release 0.4.0.
- **Symptom.** On a node of 256 MiB, up to 1 in 80 blocks of 2 MiB ended as `out_of_memory`, after they had evicted other blocks in vain.
- **Cause.** Such a block needs a whole page. Compaction moved only committed blocks, so one open put kept its page from becoming free.
- **Fix.** If no other page can be freed, compaction also moves the memory of open puts, with the bytes that they have received. It takes each put's lock without waiting, because that writer may wait for memory itself, and evicts as before if that fails.
- **Test.** `large_block_is_stored_while_every_page_has_an_unfinished_small_write`, which also completes and reads the moved puts.
- **Cost.** A second pass over the shared pages, only when the first has found none. A block that a reader pins still keeps its page.
