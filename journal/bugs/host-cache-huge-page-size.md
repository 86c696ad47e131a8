# A huge page let the host cache exceed its size

One of 1,899 samples of `du` in [a fault run](../disk-check.md) was 332 KiB above a host cache of 24 MiB. The sampling was suspected, because `du` reads the files one after another.
That can happen too, but reading found a real cause. That run was not repeated, so which of the two it saw is unknown.

**Cause.** When the last slot of a 2 MiB page got memory, the process collapsed the page, which also fills its holes. It checked the page's other slots in its own
view of the file, which is up to a sweep old, and without a reservation. Slots that another process had released for a file of another block size thus got memory again, up to 2 MiB, until the next sweep.

**Fix** (75509306). A collapse obeys the [rule of all allocations](../host-cache-sharing.md#the-size-limit): it reserves the page's slots, and only then reads their records.

**Test.** `huge_page_gives_no_memory_to_slots_that_another_process_has_released`. Without the check of the records, the file has 16 blocks of 256 KiB instead of 13.
