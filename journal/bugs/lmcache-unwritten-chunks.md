# LMCache publishes the chunks of a failed inline store

Found by a model that read the code, and reproduced on LMCache's storage manager with injected faults. No run of a server has shown it:
the server checks a message's shapes and chunk count first, so only an exception in the copy reaches this path.

- **Cause.** LMCache releases unwritten reservations by publishing and then deleting them. Its store controller can pass them to the plugin in between.
- **Fix.** The plugin replaces that method with one that publishes the chunks only after all copies have succeeded.
- **Test.** `test_inline_store_publishes_no_unwritten_chunk`.
- **Cost.** The reservations of a failed store last until their TTL, as with `lmcache_driven`.
