# What became of the review's rows

The review of b38aafd listed what the journal (first table) and the manual (second table) left open. The [bug entries](README.md#bugs) have the fixes,
the [README](../README.md#known-issues) the open bugs, and [another entry](test-weaknesses.md) the rows on tests (T and E).

| Rows from the journal | State |
|---|---|
| W3, W4, W5, W6, W12, L5, L6, C1, C5, C7, O5, O11, U1, S4, S5, S9 | Fixed. O5 has only a test of the socket option, and W5 no run of a real FP8 engine. |
| W2, W7, W10, S2, S3, C4, O1, O4 | Fixed in part; the rest is a known issue |
| W1, W8, W11, W13, L1 to L4, C2, C3, C6, C8 | Known issues |
| S1, S6, S7, S8, C9, C11, O2, O9, O10 | No promise, or a stated exception |
| C10 | A speed target |
| O8 | Bounded by the nodes times the connections for each, by reading |
| W9, C12, O3, O6, O7, U2 to U10 | Not tried |

| Rows from the manual | State |
|---|---|
| A1, A3, A7, A15, A22, B1, B3, B5, B7, B10, B14, C3, C5, C8 | Fixed |
| A4, A20, B2, B6, B9, B12, C6, D2, D3 | Fixed in part |
| A2, A5, A6, A8 to A10, A13, B4, B11, C4, D1 | Known issues |
| A11, A12, A14, A17, A21, B8, B13, C1, C2, C9, C10 | No promise, or a stated exception |
| A16, A18, A19 | Speed targets |
| A23, C7, D4 to D6 | Not tried |
