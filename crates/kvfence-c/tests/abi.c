// Pins the ABI: this compiles only against a compatible header. Add lines for new names, and never change one,
// except for the size of an options struct that has gained fields.
#include "kvfence.h"

#define PIN(condition) extern char assertion[(condition) ? 1 : -1]
#define PIN_FIELD(type, field, offset, field_type) \
    PIN(offsetof(type, field) == offset && __builtin_types_compatible_p(__typeof__(((type *)0)->field), field_type))

PIN(KVFENCE_STATUS_HIT == 1);
PIN(KVFENCE_STATUS_MISS == 2);
PIN(KVFENCE_STATUS_TIMEOUT == 3);
PIN(KVFENCE_STATUS_UNAVAILABLE == 4);
PIN(KVFENCE_STATUS_FENCED == 5);
PIN(KVFENCE_STATUS_CORRUPT == 6);
PIN(KVFENCE_STATUS_DENIED == 7);
PIN(KVFENCE_STATUS_SKIPPED == 8);
PIN(KVFENCE_STATUS_COMMITTED == 9);
PIN(KVFENCE_STATUS_ALREADY_PRESENT == 10);
PIN(KVFENCE_STATUS_IN_PROGRESS == 11);
PIN(KVFENCE_STATUS_REFUSED == 12);
PIN(KVFENCE_STATUS_ABORTED == 13);
PIN(KVFENCE_STATUS_UNKNOWN == 14);
PIN(KVFENCE_REASON_OK == 1);
PIN(KVFENCE_REASON_NOT_FOUND == 2);
PIN(KVFENCE_REASON_BEHIND_HOLE == 3);
PIN(KVFENCE_REASON_ALREADY_PRESENT == 4);
PIN(KVFENCE_REASON_OTHER_WRITER == 5);
PIN(KVFENCE_REASON_DEADLINE == 6);
PIN(KVFENCE_REASON_CANCELLED == 7);
PIN(KVFENCE_REASON_NODE_STALLED == 8);
PIN(KVFENCE_REASON_NODE_SUSPECTED == 9);
PIN(KVFENCE_REASON_NO_RING == 10);
PIN(KVFENCE_REASON_CONNECTION_FAILED == 11);
PIN(KVFENCE_REASON_CONNECTION_LIMIT == 12);
PIN(KVFENCE_REASON_DESCRIPTOR_LIMIT == 13);
PIN(KVFENCE_REASON_VERSION_MISMATCH == 14);
PIN(KVFENCE_REASON_CLUSTER_MISMATCH == 15);
PIN(KVFENCE_REASON_TLS_FAILED == 16);
PIN(KVFENCE_REASON_BAD_FRAME == 17);
PIN(KVFENCE_REASON_CLIENT_CLOSED == 18);
PIN(KVFENCE_REASON_QUEUE_FULL == 19);
PIN(KVFENCE_REASON_OVERLOADED == 20);
PIN(KVFENCE_REASON_NODE_ERROR == 21);
PIN(KVFENCE_REASON_NO_LEASE == 22);
PIN(KVFENCE_REASON_EPOCH_MISMATCH == 23);
PIN(KVFENCE_REASON_EPOCH_REMOVED == 24);
PIN(KVFENCE_REASON_LEASE_EXPIRED == 25);
PIN(KVFENCE_REASON_KEY_MISMATCH == 26);
PIN(KVFENCE_REASON_LENGTH_MISMATCH == 27);
PIN(KVFENCE_REASON_CHECKSUM_MISMATCH == 28);
PIN(KVFENCE_REASON_BAD_CREDENTIAL == 29);
PIN(KVFENCE_REASON_NOT_PERMITTED == 30);
PIN(KVFENCE_REASON_OUT_OF_MEMORY == 31);
PIN(KVFENCE_REASON_QUOTA_EXCEEDED == 32);
PIN(KVFENCE_REASON_RESERVATION_EXPIRED == 33);
PIN(KVFENCE_REASON_MAX_AGE_REACHED == 34);
PIN(KVFENCE_REASON_HOST_UNREACHABLE == 35);
PIN(KVFENCE_REASON_RING_CHANGED == 36);
PIN(KVFENCE_REASON_NO_TARGET == 37);
PIN(KVFENCE_REASON_DISK_FAILED == 38);
PIN(KVFENCE_REASON_TOKEN_EXPIRED == 39);
PIN(KVFENCE_REASON_TOKEN_REVOKED == 40);
PIN(KVFENCE_CALL_ALLOW_HOLES == 1);
PIN(KVFENCE_CALL_RECHECK == 2);
PIN(KVFENCE_WAIT_UNTIL_DONE == 18446744073709551615ull);
PIN(KVFENCE_HOST_CACHE_OFF == -1);
PIN(KVFENCE_ERROR_INVALID_ARGUMENT == 1);
PIN(KVFENCE_ERROR_SYSTEM == 2);
PIN(KVFENCE_ERROR_FORKED == 3);
PIN(KVFENCE_ERROR_UNSUPPORTED == 4);
PIN(KVFENCE_ERROR_INTERNAL == 5);
PIN(KVFENCE_KEY_BYTES == 32);
PIN(KVFENCE_HASH_ORDER_FROM_FIRST_BLOCK == 1);
PIN(KVFENCE_HASH_ORDER_UNKNOWN == 2);

PIN_FIELD(KvfenceCallOptions, size, 0, size_t);
PIN_FIELD(KvfenceCallOptions, timeout_us, 8, uint64_t);
PIN_FIELD(KvfenceCallOptions, flags, 16, uint64_t);
PIN(sizeof(KvfenceCallOptions) == 24);

PIN_FIELD(KvfenceSegment, address, 0, void *);
PIN_FIELD(KvfenceSegment, length, 8, size_t);
PIN(sizeof(KvfenceSegment) == 16);

PIN_FIELD(KvfenceClientOptions, size, 0, size_t);
PIN_FIELD(KvfenceClientOptions, seeds, 8, const char *);
PIN_FIELD(KvfenceClientOptions, token, 16, const char *);
PIN_FIELD(KvfenceClientOptions, token_file, 24, const char *);
PIN_FIELD(KvfenceClientOptions, cluster_name, 32, const char *);
PIN_FIELD(KvfenceClientOptions, tls_authority_file, 40, const char *);
PIN_FIELD(KvfenceClientOptions, tls_server_name, 48, const char *);
PIN_FIELD(KvfenceClientOptions, host_cache_directory, 56, const char *);
PIN_FIELD(KvfenceClientOptions, host_cache_bytes, 64, int64_t);
PIN_FIELD(KvfenceClientOptions, stall_timeout_us, 72, uint64_t);
PIN_FIELD(KvfenceClientOptions, thread_count, 80, size_t);
PIN_FIELD(KvfenceClientOptions, connections_per_node, 88, size_t);
PIN(sizeof(KvfenceClientOptions) == 96);

PIN_FIELD(KvfenceString, data, 0, const char *);
PIN_FIELD(KvfenceString, length, 8, size_t);
PIN(sizeof(KvfenceString) == 16);

PIN_FIELD(KvfenceExtra, name, 0, KvfenceString);
PIN_FIELD(KvfenceExtra, value, 16, KvfenceString);
PIN(sizeof(KvfenceExtra) == 32);

PIN_FIELD(KvfenceIdentityOptions, size, 0, size_t);
PIN_FIELD(KvfenceIdentityOptions, tenant, 8, KvfenceString);
PIN_FIELD(KvfenceIdentityOptions, model_version, 24, KvfenceString);
PIN_FIELD(KvfenceIdentityOptions, layout, 40, KvfenceString);
PIN_FIELD(KvfenceIdentityOptions, block_tokens, 56, size_t);
PIN_FIELD(KvfenceIdentityOptions, block_bytes, 64, size_t);
PIN_FIELD(KvfenceIdentityOptions, extras, 72, const KvfenceExtra *);
PIN_FIELD(KvfenceIdentityOptions, extra_count, 80, size_t);
PIN(sizeof(KvfenceIdentityOptions) == 88);

PIN_FIELD(KvfenceAttachment, block_index, 0, size_t);
PIN_FIELD(KvfenceAttachment, digest, 8, const uint8_t *);
PIN_FIELD(KvfenceAttachment, digest_bytes, 16, size_t);
PIN(sizeof(KvfenceAttachment) == 24);

KvfenceError *kvfence_lookup(const KvfenceClient *, const KvfenceKeys *, const KvfenceCallOptions *, KvfenceOutcome **);
KvfenceError *kvfence_restore(const KvfenceClient *, const KvfenceKeys *, void *, size_t, const KvfenceCallOptions *,
    KvfenceOutcome **);
KvfenceError *kvfence_restore_scattered(const KvfenceClient *, const KvfenceKeys *, const KvfenceSegment *, size_t,
    const KvfenceCallOptions *, KvfenceOutcome **);
KvfenceError *kvfence_store(const KvfenceClient *, const KvfenceKeys *, const void *, size_t,
    const KvfenceCallOptions *, KvfenceOutcome **);
KvfenceError *kvfence_store_scattered(const KvfenceClient *, const KvfenceKeys *, const KvfenceSegment *, size_t,
    const KvfenceCallOptions *, KvfenceOutcome **);
KvfenceError *kvfence_start_lookup(const KvfenceClient *, const KvfenceKeys *, const KvfenceCallOptions *,
    KvfenceCall **);
KvfenceError *kvfence_start_restore(const KvfenceClient *, const KvfenceKeys *, const KvfenceSegment *, size_t,
    const KvfenceCallOptions *, KvfenceCall **);
KvfenceError *kvfence_start_store(const KvfenceClient *, const KvfenceKeys *, const KvfenceSegment *, size_t,
    const KvfenceCallOptions *, KvfenceCall **);
KvfenceError *kvfence_call_wait(const KvfenceCall *, uint64_t, KvfenceOutcome **);
KvfenceError *kvfence_call_cancel(const KvfenceCall *);
void kvfence_call_free(KvfenceCall *);
KvfenceError *kvfence_client_create(const KvfenceClientOptions *, KvfenceClient **);
KvfenceError *kvfence_client_close(const KvfenceClient *);
void kvfence_client_free(KvfenceClient *);
uint32_t kvfence_error_get_code(const KvfenceError *);
const char *kvfence_error_get_message(const KvfenceError *);
void kvfence_error_free(KvfenceError *);
KvfenceError *kvfence_identity_create(const KvfenceIdentityOptions *, KvfenceIdentity **);
void kvfence_identity_free(KvfenceIdentity *);
KvfenceError *kvfence_keys_derive(const KvfenceIdentity *, const uint32_t *, size_t, const KvfenceAttachment *, size_t,
    KvfenceKeys **);
KvfenceError *kvfence_keys_derive_from_hashes(const KvfenceIdentity *, const uint8_t *, size_t, size_t, uint32_t,
    KvfenceKeys **);
KvfenceError *kvfence_keys_slice(const KvfenceKeys *, size_t, size_t, KvfenceKeys **);
KvfenceError *kvfence_keys_copy_with_state_time(const KvfenceKeys *, uint64_t, KvfenceKeys **);
size_t kvfence_keys_get_count(const KvfenceKeys *);
const uint8_t *kvfence_keys_get_key(const KvfenceKeys *, size_t);
void kvfence_keys_free(KvfenceKeys *);
size_t kvfence_outcome_get_prefix_blocks(const KvfenceOutcome *);
uint32_t kvfence_outcome_get_status(const KvfenceOutcome *, size_t);
uint32_t kvfence_outcome_get_reason(const KvfenceOutcome *, size_t);
void kvfence_outcome_free(KvfenceOutcome *);
const char *kvfence_status_get_name(uint32_t);
const char *kvfence_reason_get_name(uint32_t);
