# What the fixes cost on the data path

b38aafd and 82a1c2a ran alternately, three times each, on an idle machine with 32 cores:

```sh
kvfence-bench micro --sweep block-count --block-count 1,16,80 --case-duration 2s
```

| p50 in ms, blocks of 2 MiB | b38aafd | 82a1c2a |
|---|---|---|
| Restore 1 | 0.77, 0.76, 0.74 | 0.76, 0.74, 0.80 |
| Restore 16 | 2.85, 2.90, 2.98 | 2.91, 2.93, 3.14 |
| Restore 80 | 7.01, 7.49, 7.20 | 7.17, 7.49, 7.58 |
| Store 1 | 1.29, 1.26, 1.24 | 1.26, 1.26, 1.34 |
| Store 16 | 4.93, 4.93, 4.86 | 4.86, 4.96, 4.99 |
| Store 80 | 16.0, 16.6, 17.0 | 17.4, 17.5, 17.9 |

The store of 80 blocks takes 5% longer. The other ranges overlap. Misses, links and the recomputation after faults were not measured again.
