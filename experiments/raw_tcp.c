// Raw TCP transfers of 2 MiB blocks over loopback, one thread on each side of each stream.
// Build: cc -O2 -march=native raw_tcp.c -luring -lpthread
// Usage: raw_tcp STREAMS ROUNDS SENDER:RECEIVER...
// Senders: write, splice, zerocopy, uring-send, uring-zerocopy, uring-splice
// Receivers: scratch, direct, uring, uring-multishot, mmap. Each computes a carry-less fold of all bytes.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <immintrin.h>
#include <liburing.h>
#include <linux/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define BLOCK (2 << 20)
#define CHUNK (256 << 10)
#define PIPE (512 << 10)
#define SOURCE_BLOCKS 2048
#define DESTINATION_BLOCKS 32
#define CHECK(condition) do { if (!(condition)) { perror(#condition); exit(1); } } while (0)

typedef struct { int sender_fd, receiver_fd; char *destination; double sender_cpu, receiver_cpu; size_t bytes, mapped_bytes; } Stream;
static char *source, sender[32], receiver[32];
static volatile int is_stopped;
static volatile long sink;

static double read_clock(int clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec + t.tv_nsec * 1e-9; }

static char *allocate(size_t bytes) {
    char *memory = aligned_alloc(BLOCK, bytes);
    madvise(memory, bytes, MADV_HUGEPAGE);
    return memset(memory, 1, bytes);
}

// Does the arithmetic of a CRC-64 on whole 256-byte groups, and copies them if `destination` is set.
static void fold(char *destination, const char *bytes, size_t count) {
    __m512i sums[4] = {0}, factors = _mm512_set1_epi64(0x37ccd3e14069cabc);
    if (destination) destination -= (size_t)destination % 64;
    for (size_t offset = 0; offset + 256 <= count; offset += 256)
#pragma GCC unroll 4
        for (int i = 0; i < 4; i++) {
            __m512i value = _mm512_loadu_si512(bytes + offset + 64 * i);
            if (destination) _mm512_stream_si512((void *)(destination + offset + 64 * i), value);
            sums[i] = value ^ _mm512_clmulepi64_epi128(sums[i], factors, 0) ^ _mm512_clmulepi64_epi128(sums[i], factors, 17);
        }
    _mm_sfence();
    if (_mm512_reduce_add_epi64(sums[0] ^ sums[1] ^ sums[2] ^ sums[3]) == 42) sink++;
}

static int run_one(struct io_uring *ring) {
    struct io_uring_cqe *cqe;
    for (io_uring_submit_and_wait(ring, 1);;) {
        CHECK(io_uring_wait_cqe(ring, &cqe) == 0);
        int result = cqe->res, is_notification = cqe->flags & IORING_CQE_F_NOTIF;
        io_uring_cqe_seen(ring, cqe);
        if (!is_notification) return result;
    }
}

static void open_ring(struct io_uring *ring) {
    CHECK((errno = -io_uring_queue_init(64, ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN)) == 0);
}

static void *send_blocks(void *argument) {
    Stream *stream = argument;
    int fd = stream->sender_fd, pipes[2], one = 1, send_buffer = CHUNK;
    unsigned seed = fd + time(0);
    struct io_uring ring;
    open_ring(&ring);
    CHECK(pipe(pipes) == 0 && fcntl(pipes[1], F_SETPIPE_SZ, PIPE) > 0);
    setsockopt(fd, SOL_SOCKET, SO_ZEROCOPY, &one, sizeof one);
    if (strstr(sender, "splice")) setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &send_buffer, sizeof send_buffer);
    else setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &send_buffer, sizeof send_buffer);
    while (!is_stopped) {
        char *block = source + (size_t)(rand_r(&seed) % SOURCE_BLOCKS) * BLOCK, control[128];
        for (long offset = 0, queued = 0, sent; offset < BLOCK; offset += sent) {
            if (strstr(sender, "splice") && !queued) {
                struct iovec range = {block + offset, BLOCK - offset};
                CHECK((queued = vmsplice(pipes[1], &range, 1, 0)) > 0);
            }
            if (!strcmp(sender, "write")) sent = send(fd, block + offset, BLOCK - offset, 0);
            else if (!strcmp(sender, "splice")) sent = splice(pipes[0], 0, fd, 0, queued, 0);
            else if (!strcmp(sender, "zerocopy")) {
                sent = send(fd, block + offset, BLOCK - offset, MSG_ZEROCOPY);
                struct msghdr message = {.msg_control = control, .msg_controllen = sizeof control};
                recvmsg(fd, &message, MSG_ERRQUEUE);
            } else {
                struct io_uring_sqe *sqe = io_uring_get_sqe(&ring);
                if (!strcmp(sender, "uring-send")) io_uring_prep_send(sqe, fd, block + offset, BLOCK - offset, MSG_WAITALL);
                else if (!strcmp(sender, "uring-zerocopy")) io_uring_prep_send_zc(sqe, fd, block + offset, BLOCK - offset, MSG_WAITALL, 0);
                else io_uring_prep_splice(sqe, pipes[0], -1, fd, -1, queued, 0);
                errno = -(sent = run_one(&ring));
            }
            CHECK(sent > 0);
            if (queued) queued -= sent;
        }
    }
    close(fd), close(pipes[0]), close(pipes[1]), io_uring_queue_exit(&ring);
    return 0;
}

static void *receive_blocks(void *argument) {
    Stream *stream = argument;
    int fd = stream->receiver_fd, is_armed = 0;
    char *scratch = stream->destination + DESTINATION_BLOCKS * BLOCK;
    char *mapping = mmap(0, CHUNK, PROT_READ, MAP_SHARED, fd, 0);
    struct io_uring ring;
    struct io_uring_buf_ring *buffers = 0;
    open_ring(&ring);
    if (!strcmp(receiver, "uring-multishot")) {
        buffers = memset(scratch + 2 * CHUNK, 0, 4096);
        struct io_uring_buf_reg registration = {.ring_addr = (size_t)buffers, .ring_entries = 2};
        CHECK(io_uring_register_buf_ring(&ring, &registration, 0) == 0);
        for (int i = 0; i < 2; i++) io_uring_buf_ring_add(buffers, scratch + i * CHUNK, CHUNK, i, 1, i);
        io_uring_buf_ring_advance(buffers, 2);
    }
    for (long count;; stream->bytes += count) {
        char *destination = stream->destination + stream->bytes % ((DESTINATION_BLOCKS - 1) * BLOCK);
        if (!strcmp(receiver, "direct")) {
            if ((count = recv(fd, destination, CHUNK, 0)) <= 0) break;
            fold(0, destination, count);
        } else if (buffers) {
            struct io_uring_cqe *cqe;
            if (!is_armed) {
                struct io_uring_sqe *sqe = io_uring_get_sqe(&ring);
                io_uring_prep_recv_multishot(sqe, fd, 0, 0, 0);
                sqe->flags |= IOSQE_BUFFER_SELECT, sqe->buf_group = 0;
                io_uring_submit_and_wait(&ring, 1);
            }
            CHECK(io_uring_wait_cqe(&ring, &cqe) == 0);
            int index = cqe->flags >> IORING_CQE_BUFFER_SHIFT;
            count = cqe->res, is_armed = cqe->flags & IORING_CQE_F_MORE;
            io_uring_cqe_seen(&ring, cqe);
            if (count == -ENOBUFS) { count = 0; continue; }
            if (count <= 0) break;
            fold(destination, scratch + index * CHUNK, count);
            io_uring_buf_ring_add(buffers, scratch + index * CHUNK, CHUNK, index, 1, 0);
            io_uring_buf_ring_advance(buffers, 1);
        } else {
            struct tcp_zerocopy_receive request = {.address = (size_t)mapping, .length = CHUNK};
            socklen_t length = sizeof request;
            if (!strcmp(receiver, "mmap") && !getsockopt(fd, IPPROTO_TCP, TCP_ZEROCOPY_RECEIVE, &request, &length) && request.length) {
                fold(destination, mapping, count = request.length);
                stream->mapped_bytes += count;
                continue;
            }
            if (!strcmp(receiver, "uring")) {
                io_uring_prep_recv(io_uring_get_sqe(&ring), fd, scratch, CHUNK, 0);
                count = run_one(&ring);
            } else count = recv(fd, scratch, request.recv_skip_hint && request.recv_skip_hint < CHUNK ? request.recv_skip_hint : CHUNK, 0);
            if (count <= 0) break;
            fold(destination, scratch, count);
        }
    }
    stream->receiver_cpu = read_clock(CLOCK_THREAD_CPUTIME_ID);
    munmap(mapping, CHUNK), close(fd), io_uring_queue_exit(&ring);
    return 0;
}

int main(int count, char **arguments) {
    int stream_count = atoi(arguments[1]), listener = socket(AF_INET, SOCK_STREAM, 0), one = 1;
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    CHECK(!bind(listener, (void *)&address, length) && !listen(listener, 128) && !getsockname(listener, (void *)&address, &length));
    source = allocate((size_t)SOURCE_BLOCKS * BLOCK);
    Stream streams[stream_count];
    pthread_t threads[2 * stream_count];
    for (int i = 0; i < stream_count; i++) streams[i].destination = allocate((DESTINATION_BLOCKS + 1) * BLOCK);
    for (int round = atoi(arguments[2]); round--;)
        for (int variant = 3; variant < count; variant++) {
            sscanf(arguments[variant], "%31[^:]:%31s", sender, receiver);
            double start = read_clock(CLOCK_MONOTONIC), start_cpu = read_clock(CLOCK_PROCESS_CPUTIME_ID), gb = 0, mapped_gb = 0, receiver_cpu = 0;
            is_stopped = 0;
            for (int i = 0; i < stream_count; i++) {
                streams[i] = (Stream){.receiver_fd = socket(AF_INET, SOCK_STREAM, 0), .destination = streams[i].destination};
                CHECK(!connect(streams[i].receiver_fd, (void *)&address, length));
                streams[i].sender_fd = accept(listener, 0, 0);
                pthread_create(&threads[2 * i], 0, send_blocks, &streams[i]);
                pthread_create(&threads[2 * i + 1], 0, receive_blocks, &streams[i]);
            }
            usleep(400000);
            is_stopped = 1;
            for (int i = 0; i < 2 * stream_count; i++) pthread_join(threads[i], 0);
            for (int i = 0; i < stream_count; i++)
                gb += streams[i].bytes / 1e9, mapped_gb += streams[i].mapped_bytes / 1e9, receiver_cpu += streams[i].receiver_cpu;
            printf("%s %.1f %.3f %.3f %.3f\n", arguments[variant], gb / (read_clock(CLOCK_MONOTONIC) - start),
                   (read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu - receiver_cpu) / gb, receiver_cpu / gb, mapped_gb / gb);
        }
}
