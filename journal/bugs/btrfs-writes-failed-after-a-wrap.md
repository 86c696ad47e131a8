# Writes failed on Btrfs once the file had wrapped

- **Found by** an independent tester (a model).
- **Symptom.** A file of 900 MiB on a volume of 1,200 MiB had 9 `ENOSPC` errors after 1.1 GB of writes, and its drive went out of use.
- **Cause.** Btrfs writes in place only the first time. Later writes need new space while the old extent is still referenced.
- **Fix.** A new file gets the attribute `NOCOW`. The same run then wrote 2.5 GB without an error. A file of 0.4.0 cannot get it, so delete that once.
- **Test.** Only that manual run, because CI cannot mount Btrfs.
- **Cost.** Btrfs keeps no checksums for the file. Each record is authenticated anyway.
