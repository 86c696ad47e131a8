# What did the first fixes after 0.4.0 cost the main job?

b35266e9 and b7148e8d ran alternately, three times each, on an otherwise idle machine with 32 cores. **Scaled down by 64:** 48 nodes and 400 clients, one seed.

```sh
kvfence-bench links --systems kvfence --seed 51077 --workload NAME --loads 1 2 --no-search
```

| Restore p99 in ms | 0.4.0 | With the fixes | Hit rate of both |
|---|---|---|---|
| `tellwick`, load 1 | 32, 29, 31 | 29, 31, 30 | 0.864 |
| `tellwick`, load 2 | 43, 34, 34 | 33, 35, 33 | 0.864 |
| `conversations`, load 1 | 72, 51, 52 | 54, 53, 52 | 0.876 |
| `conversations`, load 2 | 598, 153, 160 | 213, 133, 248 | 0.870 to 0.871; 0.634 in the first run of 0.4.0 |

The machine's CPUs waited for their host in the first run of each: for 1,077 s and 150 s. The others used 1,606 and 1,607 CPU seconds before, and 1,643 and 1,606 after. No run had a wrong hit or a late call.

No cost shows, except perhaps in the last row, where the busiest link is 91% full. One undisturbed run was better there and one much worse, so three runs decide nothing. The later corrections of the fixes to reads are not in this comparison.
