// Tests the library as a C program. Usage: api SEEDS TOKEN TOKEN_FILE AUTHORITY_FILE SILENT_SEED.
// It prints keys in the format of the golden vectors.
#define _DEFAULT_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "kvfence.h"

#define BLOCK_BYTES 65536
#define BLOCK_COUNT 64
#define STATE_BYTES (BLOCK_BYTES * BLOCK_COUNT)
#define STRING(text) ((KvfenceString){text, sizeof text - 1})
#define CHECK(condition) check_condition(condition, #condition, __LINE__)
#define EXPECT_OK(call) check_error(call, 0, "", __LINE__)
#define EXPECT_ERROR(call, code, text) check_error(call, code, text, __LINE__)
#define EXPECT_INVALID(call, text) check_error(call, KVFENCE_ERROR_INVALID_ARGUMENT, text, __LINE__)

static const KvfenceCallOptions OPTIONS = {sizeof OPTIONS, 30000000, 0};
static uint8_t state[STATE_BYTES], restored[STATE_BYTES];
static KvfenceOutcome *outcome;

static void check_condition(int condition, const char *text, int line) {
    if (condition) return;
    fprintf(stderr, "api.c:%d: %s\n", line, text);
    _exit(1);
}

static void check_error(KvfenceError *error, uint32_t code, const char *text, int line) {
    const char *message = kvfence_error_get_message(error);
    check_condition(kvfence_error_get_code(error) == code && strstr(message, text), message, line);
    kvfence_error_free(error);
}

// Checks the prefix and one block of `outcome`, and frees it.
#define EXPECT_OUTCOME(prefix_blocks, index, status, reason) \
    check_outcome(prefix_blocks, index, KVFENCE_STATUS_##status, KVFENCE_REASON_##reason, __LINE__)
static void check_outcome(size_t prefix_blocks, size_t index, uint32_t status, uint32_t reason, int line) {
    uint32_t actual_status = kvfence_outcome_get_status(outcome, index);
    uint32_t actual_reason = kvfence_outcome_get_reason(outcome, index);
    check_condition(actual_reason == reason, kvfence_reason_get_name(actual_reason), line);
    check_condition(actual_status == status, kvfence_status_get_name(actual_status), line);
    check_condition(kvfence_outcome_get_prefix_blocks(outcome) == prefix_blocks, "wrong prefix_blocks", line);
    CHECK(kvfence_outcome_get_status(outcome, BLOCK_COUNT) == 0);
    kvfence_outcome_free(outcome);
}

static KvfenceIdentityOptions create_fields(size_t block_bytes) {
    KvfenceIdentityOptions fields = {sizeof fields, STRING("acme"), STRING("v1"), STRING("fp8"), 2, block_bytes, NULL, 0};
    return fields;
}

static KvfenceKeys *create_keys(uint32_t first_token) {
    KvfenceIdentityOptions fields = create_fields(BLOCK_BYTES);
    KvfenceIdentity *identity;
    KvfenceKeys *keys;
    uint32_t tokens[2 * BLOCK_COUNT + 1] = {first_token};
    EXPECT_OK(kvfence_identity_create(&fields, &identity));
    EXPECT_OK(kvfence_keys_derive(identity, tokens, 2 * BLOCK_COUNT + 1, NULL, 0, &keys));
    kvfence_identity_free(identity);
    CHECK(kvfence_keys_get_count(keys) == BLOCK_COUNT);
    return keys;
}

static KvfenceClient *create_client(KvfenceClientOptions options) {
    KvfenceClient *client;
    EXPECT_OK(kvfence_client_create(&options, &client));
    return client;
}

static void print_last_key(const char *name, KvfenceKeys *keys) {
    size_t count = kvfence_keys_get_count(keys);
    CHECK(kvfence_keys_get_key(keys, count) == NULL);
    printf("%s: ", name);
    for (int index = 0; index < KVFENCE_KEY_BYTES; index++) printf("%02x", kvfence_keys_get_key(keys, count - 1)[index]);
    printf("\n");
    kvfence_keys_free(keys);
}

static void test_keys(void) {
    KvfenceExtra extras[] = {{STRING("rank"), STRING("3")}, {STRING("rank"), STRING("4")}};
    KvfenceIdentityOptions fields = create_fields(2 << 20);
    KvfenceIdentity *identity;
    KvfenceKeys *keys;
    fields.extras = extras;
    fields.extra_count = 1;
    EXPECT_OK(kvfence_identity_create(&fields, &identity));
    uint32_t tokens[] = {1, 2, 3, UINT32_MAX};
    uint8_t hash[32];
    memset(hash, 5, sizeof hash);
    KvfenceAttachment attachments[] = {{0, hash, 32}, {0, hash, 32}};
    EXPECT_OK(kvfence_keys_derive(identity, tokens, 4, NULL, 0, &keys));
    print_last_key("token key", keys);
    EXPECT_OK(kvfence_keys_derive(identity, tokens, 2, attachments, 1, &keys));
    print_last_key("attachment key", keys);
    EXPECT_OK(kvfence_keys_derive_from_hashes(identity, hash, 32, 1, KVFENCE_HASH_ORDER_UNKNOWN, &keys));
    print_last_key("engine key", keys);

    EXPECT_INVALID(kvfence_keys_derive(NULL, tokens, 4, NULL, 0, &keys), "identity is NULL");
    CHECK(keys == NULL);
    EXPECT_INVALID(kvfence_keys_derive(identity, NULL, 4, NULL, 0, &keys), "tokens is NULL");
    EXPECT_INVALID(kvfence_keys_derive(identity, tokens, SIZE_MAX, NULL, 0, &keys), "tokens has length");
    EXPECT_INVALID(kvfence_keys_derive(identity, tokens, 4, NULL, 0, NULL), "output is NULL");
    EXPECT_INVALID(kvfence_keys_derive(identity, tokens, 4, attachments, 2, &keys), "block_index 0 twice");
    EXPECT_INVALID(kvfence_keys_derive_from_hashes(identity, hash, 8, 4, 1, &keys), "hash_bytes is 8");
    EXPECT_INVALID(kvfence_keys_derive_from_hashes(identity, hash, 32, 1, 0, &keys), "order is 0");
    kvfence_identity_free(identity);
    fields.extra_count = 2;
    EXPECT_INVALID(kvfence_identity_create(&fields, &identity), "\"rank\" twice");
    EXPECT_INVALID(kvfence_identity_create(NULL, &identity), "options is NULL");
    fields = create_fields(0);
    EXPECT_INVALID(kvfence_identity_create(&fields, &identity), "block_bytes is 0");
    fields.layout = STRING("\xff");
    EXPECT_INVALID(kvfence_identity_create(&fields, &identity), "layout is not UTF-8");
    CHECK(!strcmp(kvfence_status_get_name(KVFENCE_STATUS_HIT), "hit") && !strcmp(kvfence_status_get_name(0), "invalid"));
    CHECK(!strcmp(kvfence_reason_get_name(KVFENCE_REASON_NOT_FOUND), "not_found"));
}

static void test_client_options(KvfenceClientOptions valid, const char *token_file) {
    KvfenceClient *client;
    KvfenceClientOptions options;
#define CREATE_WITH(field, value) (options = valid, options.field = value, kvfence_client_create(&options, &client))
    EXPECT_INVALID(CREATE_WITH(size, 0), "options.size is 0");
    EXPECT_INVALID(CREATE_WITH(seeds, NULL), "seeds is NULL");
    EXPECT_INVALID(CREATE_WITH(seeds, "127.0.0.1"), "HOST:PORT");
    EXPECT_INVALID(CREATE_WITH(cluster_name, "\xff"), "cluster_name is not UTF-8");
    EXPECT_INVALID(CREATE_WITH(token, "x"), "token");
    EXPECT_INVALID(CREATE_WITH(token_file, token_file), "both given");
    EXPECT_INVALID(CREATE_WITH(thread_count, 257), "thread_count is 257");
    EXPECT_INVALID(CREATE_WITH(host_cache_bytes, -2), "host_cache_bytes is -2");
    EXPECT_ERROR(CREATE_WITH(tls_authority_file, "absent.pem"), KVFENCE_ERROR_SYSTEM, "absent.pem");

    KvfenceKeys *keys = create_keys(1);
    EXPECT_OK(CREATE_WITH(cluster_name, "other"));
    EXPECT_OK(kvfence_lookup(client, keys, &OPTIONS, &outcome));
    EXPECT_OUTCOME(0, 0, UNAVAILABLE, CLUSTER_MISMATCH);
    kvfence_client_free(client);
    valid.token = NULL;
    EXPECT_OK(CREATE_WITH(token_file, token_file));
    EXPECT_OK(kvfence_lookup(client, keys, &OPTIONS, &outcome));
    EXPECT_OUTCOME(0, 0, MISS, NOT_FOUND);

    // The struct of a later version.
    struct { KvfenceCallOptions known; uint64_t added; } later = {{sizeof later, 30000000, 0}, 0};
    EXPECT_OK(kvfence_lookup(client, keys, &later.known, &outcome));
    EXPECT_OUTCOME(0, 1, SKIPPED, BEHIND_HOLE);
    later.added = 1;
    EXPECT_ERROR(kvfence_lookup(client, keys, &later.known, &outcome), KVFENCE_ERROR_UNSUPPORTED, "offset 24");
    kvfence_client_free(client);
    kvfence_keys_free(keys);
}

static void test_round_trip(KvfenceClient *client, KvfenceKeys *keys) {
    KvfenceKeys *head, *tail, *dated;
    KvfenceCall *call;
    KvfenceCallOptions options = OPTIONS;
    EXPECT_INVALID(kvfence_keys_slice(keys, 0, BLOCK_COUNT + 1, &head), "end is 65");
    EXPECT_INVALID(kvfence_keys_slice(keys, 2, 1, &head), "start is 2");
    EXPECT_OK(kvfence_keys_slice(keys, 0, 3, &head));
    EXPECT_OK(kvfence_keys_slice(keys, 4, BLOCK_COUNT, &tail));
    EXPECT_OK(kvfence_store(client, head, state, 3 * BLOCK_BYTES, &OPTIONS, &outcome));
    EXPECT_OUTCOME(3, 2, COMMITTED, OK);
    KvfenceSegment sources[] = {{state + 4 * BLOCK_BYTES, 7}, {state + 4 * BLOCK_BYTES + 7, 60 * BLOCK_BYTES - 7}};
    EXPECT_OK(kvfence_start_store(client, tail, sources, 2, &OPTIONS, &call));
    kvfence_keys_free(tail);
    EXPECT_OK(kvfence_call_wait(call, KVFENCE_WAIT_UNTIL_DONE, &outcome));
    kvfence_call_free(call);
    EXPECT_OUTCOME(60, 0, COMMITTED, OK);

    EXPECT_OK(kvfence_restore(client, keys, restored, STATE_BYTES, &OPTIONS, &outcome));
    EXPECT_OUTCOME(3, 3, MISS, NOT_FOUND);
    CHECK(!memcmp(restored, state, 3 * BLOCK_BYTES));
    options.flags = KVFENCE_CALL_ALLOW_HOLES | KVFENCE_CALL_RECHECK;
    EXPECT_OK(kvfence_lookup(client, keys, &options, &outcome));
    EXPECT_OUTCOME(3, 4, HIT, OK);
    EXPECT_OK(kvfence_keys_copy_with_state_time(keys, UINT64_MAX, &dated));
    EXPECT_OK(kvfence_store(client, dated, state, STATE_BYTES, &OPTIONS, &outcome));
    EXPECT_OUTCOME(BLOCK_COUNT, 0, ALREADY_PRESENT, ALREADY_PRESENT);
    KvfenceSegment segments[] = {{restored + STATE_BYTES - 5, 5}, {NULL, 0}, {restored, STATE_BYTES - 5}};
    EXPECT_OK(kvfence_restore_scattered(client, keys, segments, 3, &OPTIONS, &outcome));
    EXPECT_OUTCOME(BLOCK_COUNT, 3, HIT, OK);
    CHECK(!memcmp(restored + STATE_BYTES - 5, state, 5) && !memcmp(restored, state + 5, STATE_BYTES - 5));

    segments[2].length++;
    EXPECT_INVALID(kvfence_restore_scattered(client, keys, segments, 3, &OPTIONS, &outcome), "overlap");
    EXPECT_INVALID(kvfence_restore(client, keys, restored, STATE_BYTES, &options, &outcome), "flags is 0x3");
    EXPECT_INVALID(kvfence_restore(client, keys, restored, 1, &OPTIONS, &outcome), "at least 4194304");
    EXPECT_INVALID(kvfence_restore(client, keys, restored, SIZE_MAX, &OPTIONS, &outcome), "segment 0");
    EXPECT_INVALID(kvfence_restore(client, keys, NULL, STATE_BYTES, &OPTIONS, &outcome), "address 0x0");
    EXPECT_INVALID(kvfence_store(client, head, state, STATE_BYTES, &OPTIONS, &outcome), "exactly 196608");
    EXPECT_INVALID(kvfence_lookup(NULL, keys, &OPTIONS, &outcome), "client is NULL");
    EXPECT_INVALID(kvfence_call_cancel(NULL), "call is NULL");
    options.timeout_us = UINT64_MAX;
    EXPECT_INVALID(kvfence_lookup(client, keys, &options, &outcome), "timeout_us");
    kvfence_keys_free(head);
    kvfence_keys_free(dated);
}

// Ends calls at different stages of their transfer. Any later access to a buffer is a segmentation fault.
static void test_ended_calls_release_their_buffers(KvfenceClientOptions options, KvfenceKeys *stored_keys) {
    KvfenceClient *client = create_client(options);
    for (uint32_t round = 0; round < 48; round++) {
        KvfenceSegment segment = {mmap(NULL, STATE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
                                  STATE_BYTES};
        KvfenceKeys *new_keys = create_keys(100 + round);
        KvfenceCall *call;
        EXPECT_OK(kvfence_lookup(client, stored_keys, &OPTIONS, &outcome));
        kvfence_outcome_free(outcome);
        EXPECT_OK(round % 2 ? kvfence_start_store(client, new_keys, &segment, 1, &OPTIONS, &call)
                            : kvfence_start_restore(client, stored_keys, &segment, 1, &OPTIONS, &call));
        usleep(round * 50);
        if (round % 3 == 0) EXPECT_OK(kvfence_call_cancel(call));
        if (round % 3 == 1) kvfence_call_free(call), call = NULL;
        if (round % 3 == 2) kvfence_client_free(client);
        CHECK(mprotect(segment.address, STATE_BYTES, PROT_NONE) == 0);
        if (round % 3 == 2) client = create_client(options);
        usleep(2000);
        kvfence_call_free(call);
        kvfence_keys_free(new_keys);
    }
    kvfence_client_free(client);
}

static void *cancel_call(void *call) {
    usleep(10000);
    EXPECT_OK(kvfence_call_cancel(call));
    return NULL;
}

static void test_silent_cluster(KvfenceClientOptions options, KvfenceKeys *keys) {
    KvfenceClient *client = create_client(options);
    KvfenceCall *call;
    pthread_t thread;
    EXPECT_OK(kvfence_start_lookup(client, keys, &OPTIONS, &call));
    EXPECT_OK(kvfence_call_wait(call, 0, &outcome));
    CHECK(outcome == NULL);
    CHECK(pthread_create(&thread, NULL, cancel_call, call) == 0);
    EXPECT_OK(kvfence_call_wait(call, KVFENCE_WAIT_UNTIL_DONE, &outcome));
    EXPECT_OUTCOME(0, 0, TIMEOUT, CANCELLED);
    CHECK(pthread_join(thread, NULL) == 0);
    kvfence_call_free(call);
    KvfenceCallOptions short_options = {sizeof short_options, 1000, 0};
    EXPECT_OK(kvfence_restore(client, keys, restored, STATE_BYTES, &short_options, &outcome));
    EXPECT_OUTCOME(0, 0, TIMEOUT, DEADLINE);
    EXPECT_OK(kvfence_client_close(client));
    EXPECT_OK(kvfence_lookup(client, keys, &OPTIONS, &outcome));
    EXPECT_OUTCOME(0, 0, UNAVAILABLE, CLIENT_CLOSED);
    kvfence_client_free(client);
}

static void test_fork(KvfenceClientOptions options, KvfenceClient *client, KvfenceKeys *keys) {
    KvfenceCall *call;
    EXPECT_OK(kvfence_start_lookup(client, keys, &OPTIONS, &call));
    pid_t child = fork();
    if (child == 0) {
        alarm(60);
        EXPECT_ERROR(kvfence_lookup(client, keys, &OPTIONS, &outcome), KVFENCE_ERROR_FORKED, "client was created");
        EXPECT_ERROR(kvfence_call_cancel(call), KVFENCE_ERROR_FORKED, "call was created");
        kvfence_call_free(call);
        kvfence_client_free(client);
        EXPECT_OK(kvfence_lookup(create_client(options), keys, &OPTIONS, &outcome));
        EXPECT_OUTCOME(BLOCK_COUNT, 0, HIT, OK);
        _exit(0);
    }
    int exit_status;
    CHECK(waitpid(child, &exit_status, 0) == child && exit_status == 0);
    kvfence_call_free(call);
    EXPECT_OK(kvfence_lookup(client, keys, &OPTIONS, &outcome));
    EXPECT_OUTCOME(BLOCK_COUNT, 0, HIT, OK);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 6);
    alarm(120);
    for (size_t index = 0; index < STATE_BYTES; index++) state[index] = (uint8_t)rand();
    KvfenceClientOptions options = {.size = sizeof options, .seeds = arguments[1], .token = arguments[2],
                                    .tls_authority_file = arguments[4], .host_cache_bytes = KVFENCE_HOST_CACHE_OFF,
                                    .stall_timeout_us = 30000000, .thread_count = 2};
    test_keys();
    test_client_options(options, arguments[3]);
    KvfenceClient *client = create_client(options);
    KvfenceKeys *keys = create_keys(2);
    test_round_trip(client, keys);
    test_fork(options, client, keys);
    test_ended_calls_release_their_buffers(options, keys);
    options.seeds = arguments[5];
    test_silent_cluster(options, keys);
    kvfence_keys_free(keys);
    kvfence_client_free(client);
    return 0;
}
