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

The store of 80 blocks takes 5% longer. The other ranges overlap, and in a repeat with c8633e6 all did. Misses and the highest load on links were not measured again.

## Recomputation

b38aafd and cd00bc2 ran alternately, three times each, with 8 cores for each fault. Blocks and links are divided by 64. The figures cover only the 60 s
after the fault begins, whereas the manual's cover 240 s. Later fixes changed moves and leases.

```sh
kvfence-bench links --systems kvfence --loads --no-search --compute-time-per-block 12ms --fill-nodes --process-per-host \
    --buffer-memory 1GiB --nodes 24 --seed 1 --timeline 70s --fault kill@10s
```

| GPU seconds | b38aafd | cd00bc2 |
|---|---|---|
| Crash | 210, 207, 210 | 211, 210, 209 |
| Leave | 0, -2, -1 | -1, -1, 0 |
| Join | 2, 2, 1 | 2, 2, 1 |
| Rolling restart of two nodes | 6, 5, 6 | 5, 2, 5 |

## Overload

The same runs ended with `measure_shedding.py --clients 800 50000 100000 300000 20000`. No call was late.

| Goodput in blocks a second | b38aafd | cd00bc2 |
|---|---|---|
| At 100,000 | 76,217; 67,586; 81,721 | 73,770; 72,156; 72,764 |
| At 300,000 | 59,147; 86,398; 0 | 68,292; 78,283; 88,813 |
| Hit rate in the second second after it | 1.00, 1.00, 0.00 | 1.00, 1.00, 1.00 |

## After the later fixes

b38aafd and 0016327 ran both commands alternately, three times each, on a noisier machine. All ranges overlap, and no call was late.
In the third round, the load generator of `measure_shedding.py` printed no report for either commit; the cause is unknown.

| | b38aafd | 0016327 |
|---|---|---|
| Restore 1, p50 in ms | 0.82, 0.92, 0.86 | 0.76, 0.88, 1.18 |
| Restore 80 | 7.9, 8.8, 10.0 | 9.0, 9.7, 8.3 |
| Store 1 | 1.41, 1.58, 1.46 | 1.30, 1.46, 1.87 |
| Store 80 | 21.4, 23.0, 23.7 | 23.2, 25.5, 21.4 |
| Goodput at 100,000 | 48,473; 43,991 | 64,287; 41,017 |
| Goodput at 300,000 | 68,423; 38,067 | 59,425; 76,018 |

## After the last fixes

b38aafd ran alternately with 96c0321, and later with f7f34cb, three times each. No call was late. The ranges overlap, except that both runs of f7f34cb
have a lower goodput at 100,000 than all three of b38aafd. That difference was not investigated. In f7f34cb's first run, the load generator again printed no report.

| | b38aafd | 96c0321 | b38aafd | f7f34cb |
|---|---|---|---|---|
| Restore 1, p50 in ms | 0.80, 0.77, 0.82 | 0.80, 0.87, 0.75 | 0.80, 0.79, 0.82 | 0.89, 0.81, 0.81 |
| Restore 80 | 7.3, 7.3, 7.4 | 7.3, 7.2, 6.9 | 7.3, 7.6, 8.0 | 8.5, 7.9, 8.2 |
| Store 1 | 1.33, 1.31, 1.38 | 1.29, 1.43, 1.23 | 1.37, 1.30, 1.36 | 1.51, 1.34, 1.36 |
| Store 80 | 15.9, 16.5, 15.9 | 16.1, 16.3, 15.7 | 16.9, 16.9, 17.5 | 17.5, 16.0, 17.4 |
| Goodput at 100,000 | 70,428; 78,376; 71,498 | 74,844; 69,444; 68,588 | 73,724; 80,605; 80,099 | 69,004; 49,085 |
| Goodput at 300,000 | 76,677; 79,922; 79,074 | 81,509; 67,715; 78,849 | 80,993; 55,862; 77,154 | 73,520; 57,128 |

In both runs of f7f34cb, the hit rate was 1.00 in the second second after the overload.
