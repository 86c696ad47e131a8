# Baseline

The first working version is commit `6953775`. Later versions are measured against it. It has copying sends, a
plain copy from the receive buffer, the kernel's default socket buffers, LRU, and runs of 8 blocks.

Machine: 32 virtual AMD EPYC cores, 128 GiB, Linux 7.3, loopback, BBR. One run of 12 s each, every byte of every
hit compared, prompts stored beforehand.

```sh
kvfence up --nodes 48 --memory 256MiB --base-port 0 --json    # 768MiB for the second column
kvfence-bench replay --seeds SEEDS --workload tellwick --duration 12s --prefill --scale 1 --block-bytes 64KiB
kvfence-bench replay --seeds SEEDS --workload tellwick --duration 12s --prefill --scale 0.1
```

| | Full rate, 64 KiB blocks, 400 clients | `--scale 0.1`, 2 MiB blocks, 40 clients |
|---|---|---|
| Lookups and writes per second | 30,419 and 4,315 | 3,049 and 599 |
| Wrong hits | 0 of 316,304 | 0 of 30,208 |
| Deadline violations | 0 | 0 |
| Prefix hit rate | 85.8% | 80.3% |
| Restore p50, p99, maximum | 1.54, 2.72, 23.8 ms | 15.6, 45.6, 49.4 ms |
| Write success rate | 100% | 100% |
| Client CPU-s/GB | 0.95 | 0.39 |

`journal/data-path.md` has the same data path on 4 nodes beside memcached, and each later change.
