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

## After the changes to reads and deadlines

Release 0.4.0 (b35266e9) and 000e5cb8 ran alternately on 32 idle cores, with the seeds 73421 to 73423. Both had the release's load generator, and `links` is **scaled down by 64**. No hit was wrong, and no call of `links` was late.
[Loads above the highest](cpu-overload.md#on-32-idle-cores) ran on another machine.

```sh
kvfence-bench links --systems kvfence --no-search --warmup 60s --json --workload conversations --loads 1,2 --seed SEED
kvfence-bench compare --system kvfence --measure read,write --step-duration 2s --seed SEED
kvfence-bench links --systems kvfence --no-search --warmup 60s --json --workload tellwick --loads 4,4.4,4.7,5,5.3 --seed SEED
```

`conversations` shows no difference:

| Load | Commit | Hit rate | Thousand hits/s | Writes that succeed | p50 in ms | p99 in ms | CPU share | Busiest link |
|---|---|---|---|---|---|---|---|---|
| 1 | b35266e9 | 0.874, 0.873, 0.867 | 26.8, 26.1, 26.8 | 1.000, 1.000, 1.000 | 20, 19, 19 | 53, 48, 50 | 0.27, 0.22, 0.25 | 0.47, 0.44, 0.46 |
| 1 | 000e5cb8 | 0.874, 0.873, 0.867 | 26.8, 26.1, 26.8 | 1.000, 1.000, 1.000 | 20, 19, 19 | 52, 48, 49 | 0.23, 0.24, 0.24 | 0.47, 0.45, 0.46 |
| 2 | b35266e9 | 0.865, 0.869, 0.868 | 51.0, 52.2, 51.6 | 1.000, 1.000, 1.000 | 42, 47, 41 | 158, 120, 104 | 0.57, 0.54, 0.54 | 0.88, 0.88, 0.90 |
| 2 | 000e5cb8 | 0.865, 0.869, 0.867 | 51.0, 52.2, 51.6 | 1.000, 1.000, 1.000 | 43, 45, 39 | 162, 109, 100 | 0.52, 0.55, 0.50 | 0.89, 0.88, 0.89 |

`compare`, with blocks of 2 MiB. Every read hit and every write succeeded.

| Measure | b35266e9 | 000e5cb8 | Change of the median |
|---|---|---|---|
| Read, GB/s | 49.4, 49.2, 48.3 | 50.1, 49.1, 48.4 | Within the range |
| Read, server CPU s/GB | 0.174, 0.174, 0.172 | 0.166, 0.172, 0.172 | Within the range |
| Read, client CPU s/GB | 0.455, 0.448, 0.454 | 0.452, 0.457, 0.458 | +0.7%; the ranges overlap |
| Write, GB/s | 35.11, 35.57, 35.30 | 34.49, 33.60, 35.09 | **-2.3%** |
| Write, server CPU s/GB | 0.406, 0.406, 0.408 | 0.410, 0.425, 0.412 | +1.5% |
| Write, client CPU s/GB | 0.448, 0.445, 0.448 | 0.466, 0.487, 0.469 | **+4.7%** |

The ranges of the three write measures do not overlap. Which commit causes that was not isolated.

`tellwick` passes every step up to 5.3 with both commits:

| Load | Commit | Hit rate | Thousand hits/s | Writes that succeed | p50 in ms | p99 in ms | CPU share | Busiest link |
|---|---|---|---|---|---|---|---|---|
| 4 | b35266e9 | 0.855, 0.853, 0.854 | 101.8, 103.2, 105.0 | 1.000, 1.000, 1.000 | 21, 21, 24 | 59, 63, 65 | 0.79, 0.76, 0.82 | 0.84, 0.82, 0.85 |
| 4 | 000e5cb8 | 0.855, 0.852, 0.854 | 101.7, 103.1, 105.0 | 1.000, 1.000, 1.000 | 21, 23, 23 | 59, 64, 63 | 0.77, 0.79, 0.79 | 0.82, 0.80, 0.85 |
| 4.4 | b35266e9 | 0.857, 0.858, 0.859 | 114.5, 113.6, 110.5 | 1.000, 1.000, 1.000 | 23, 20, 19 | 68, 57, 58 | 0.81, 0.76, 0.77 | 0.85, 0.81, 0.81 |
| 4.4 | 000e5cb8 | 0.856, 0.856, 0.859 | 114.5, 113.4, 110.5 | 1.000, 1.000, 1.000 | 23, 23, 19 | 67, 61, 58 | 0.80, 0.79, 0.74 | 0.86, 0.84, 0.81 |
| 4.7 | b35266e9 | 0.863, 0.861, 0.864 | 120.7, 122.0, 124.0 | 1.000, 1.000, 1.000 | 25, 22, 24 | 70, 62, 65 | 0.83, 0.80, 0.83 | 0.90, 0.82, 0.87 |
| 4.7 | 000e5cb8 | 0.863, 0.861, 0.864 | 120.7, 121.9, 123.9 | 1.000, 1.000, 1.000 | 25, 24, 24 | 71, 68, 66 | 0.82, 0.81, 0.82 | 0.89, 0.81, 0.89 |
| 5 | b35266e9 | 0.864, 0.865, 0.863 | 129.9, 128.2, 129.8 | 1.000, 1.000, 1.000 | 26, 23, 25 | 67, 67, 78 | 0.86, 0.82, 0.84 | 0.90, 0.84, 0.86 |
| 5 | 000e5cb8 | 0.864, 0.865, 0.863 | 130.0, 128.1, 129.8 | 1.000, 1.000, 1.000 | 26, 26, 25 | 65, 74, 78 | 0.85, 0.83, 0.82 | 0.89, 0.84, 0.87 |
| 5.3 | b35266e9 | 0.866, 0.866, 0.867 | 138.8, 136.5, 136.6 | 1.000, 1.000, 1.000 | 36, 24, 27 | 101, 79, 81 | 0.89, 0.84, 0.85 | 0.97, 0.87, 0.90 |
| 5.3 | 000e5cb8 | 0.866, 0.866, 0.867 | 138.8, 136.5, 136.6 | 1.000, 1.000, 1.000 | 34, 28, 27 | 93, 99, 76 | 0.89, 0.84, 0.85 | 0.96, 0.86, 0.88 |
