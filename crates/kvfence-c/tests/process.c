// Tests the library in the life cycle of a process. Usage: process SCENARIO SEEDS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "kvfence.h"

#define STRING(text) ((KvfenceString){text, sizeof text - 1})
#define CHECK(condition) ((condition) ? (void)0 : fail_test(#condition, __LINE__))
#define PAIR_COUNT 8

static const char *seeds;
static pid_t fixed_process_id;
static sem_t lookup_starts;

// Replaces the C library's function, to give a child the id of its parent.
pid_t getpid(void) { return fixed_process_id ? fixed_process_id : (pid_t)syscall(SYS_getpid); }

// Replaces the C library's function, which holds its locks for a much shorter time.
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    int (*original)(const char *, const char *, const struct addrinfo *, struct addrinfo **);
    *(void **)&original = dlsym(RTLD_NEXT, "getaddrinfo");
    pthread_mutex_lock(&lock);
    sem_post(&lookup_starts);
    usleep(100000);
    pthread_mutex_unlock(&lock);
    return original(name, service, hints, result);
}

static void fail_test(const char *text, int line) {
    fprintf(stderr, "process.c:%d: %s\n", line, text);
    _exit(1);
}

// Returns a client that has stored and restored a block.
static KvfenceClient *use_client(void) {
    KvfenceClientOptions options = {.size = sizeof options, .seeds = seeds, .stall_timeout_us = 30000000};
    KvfenceIdentityOptions fields = {sizeof fields, STRING("acme"), STRING("v1"), STRING("fp8"), 1, 64, NULL, 0};
    KvfenceCallOptions call_options = {sizeof call_options, 30000000, 0};
    KvfenceClient *client;
    KvfenceIdentity *identity;
    KvfenceKeys *keys;
    KvfenceOutcome *outcome;
    uint32_t token = 1;
    uint8_t state[64] = {0};
    CHECK(!kvfence_client_create(&options, &client));
    CHECK(!kvfence_identity_create(&fields, &identity));
    CHECK(!kvfence_keys_derive(identity, &token, 1, NULL, 0, &keys));
    CHECK(!kvfence_store(client, keys, state, sizeof state, &call_options, &outcome));
    kvfence_outcome_free(outcome);
    CHECK(!kvfence_restore(client, keys, state, sizeof state, &call_options, &outcome));
    CHECK(kvfence_outcome_get_prefix_blocks(outcome) == 1);
    kvfence_outcome_free(outcome);
    kvfence_keys_free(keys);
    kvfence_identity_free(identity);
    return client;
}

static void use_and_free_client(void) { kvfence_client_free(use_client()); }

// Returns 1 in the child, and 0 in the parent once the child has succeeded.
static int fork_and_wait(void) {
    int exit_status;
    pid_t child = fork();
    if (child == 0) {
        alarm(30);
        return 1;
    }
    CHECK(waitpid(child, &exit_status, 0) == child && exit_status == 0);
    return 0;
}

// Closes all descriptors as a daemon does, and checks that a new client leaves their successors alone.
static void test_daemon(void) {
    use_and_free_client();
    if (fork_and_wait()) {
        int descriptors[2 * PAIR_COUNT];
        char message[8];
        for (int descriptor = 3; descriptor < 1024; descriptor++) close(descriptor);
        for (int index = 0; index < PAIR_COUNT; index++) {
            CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors + 2 * index) == 0);
        }
        for (int index = 0; index < 2 * PAIR_COUNT; index++) CHECK(write(descriptors[index], "request", 8) == 8);
        use_client();
        for (int index = 0; index < 2 * PAIR_COUNT; index++) CHECK(read(descriptors[index], message, 8) == 8);
        _exit(0);
    }
}

static int count_descriptors(void) {
    int descriptor_count = 0;
    for (int descriptor = 1023; descriptor >= 0; descriptor--) descriptor_count += fcntl(descriptor, F_GETFD) >= 0;
    return descriptor_count;
}

static void test_free_closes_descriptors(void) {
    int descriptor_count = count_descriptors();
    for (int round = 0; round < 20; round++) {
        use_and_free_client();
        CHECK(count_descriptors() == descriptor_count);
    }
}

static void test_fork_during_lookup(void) {
    KvfenceClientOptions options = {.size = sizeof options, .seeds = "localhost:1"};
    KvfenceClient *client;
    struct addrinfo *addresses;
    CHECK(!kvfence_client_create(&options, &client) && sem_wait(&lookup_starts) == 0);
    if (fork_and_wait()) _exit(getaddrinfo("localhost", NULL, NULL, &addresses) != 0);
}

static void test_reused_process_id(void) {
    fixed_process_id = getpid();
    KvfenceClient *client = use_client();
    if (fork_and_wait()) _exit(kvfence_error_get_code(kvfence_client_close(client)) != KVFENCE_ERROR_FORKED);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 3);
    alarm(120);
    seeds = arguments[2];
    sem_init(&lookup_starts, 0, 0);
    if (strcmp(arguments[1], "daemon") == 0) {
        test_daemon();
    } else if (strcmp(arguments[1], "free") == 0) {
        test_free_closes_descriptors();
    } else if (strcmp(arguments[1], "lookup") == 0) {
        test_fork_during_lookup();
    } else if (strcmp(arguments[1], "process-id") == 0) {
        test_reused_process_id();
    } else {
        CHECK(strcmp(arguments[1], "atexit") == 0);
        // The handler runs after the destructors of this thread's thread-local storage.
        use_and_free_client();
        atexit(use_and_free_client);
    }
    return 0;
}
