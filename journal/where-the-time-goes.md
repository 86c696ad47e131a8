# Where the time goes

## The question for many machines

One machine runs 48 nodes and 400 clients only with all bytes divided by 64, which hides the CPU time of copies. With blocks of 2 MiB on 148 separate machines:
what share of the peak do they carry, what limits it, and which machines are last? Three machines first measure what a machine's network carries, to size that run.
