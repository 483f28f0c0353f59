// What an HTTP/1.1 request costs a bare server in the kernel, by epoll and by io_uring.
//
//     cc -O2 -pthread sockets.c -o sockets -lm && ./sockets RATE SECONDS SERVER_CORE FIRST_CLIENT_CORE MODE...
//
// The server takes a turn each millisecond, and holds each answer for five turns. Two clients send at random, each on
// the connection that was answered last. A MODE is `epoll`, `sends` (only the answers go by io_uring), `uring` (multishot
// receives too), `reversed` (epoll, with each turn's answers in the opposite order), `quiet` (epoll, holding for one turn), or
// `private` (epoll, with a table of files that no other thread shares). `tcp` and `unix` are `quiet` on those kinds of socket. At
// a RATE of 6000 they stand for the links between nodes.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/io_uring.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { CLIENTS = 2, EACH = 1000, ALL = CLIENTS * EACH, BUFFERS = 2048, BUFFER = 1024 };
static int near[ALL], far[ALL], first_core;
static volatile int is_over;
static double rate;
static char request[170], answer[330];

static double seconds(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void pin(int core) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(core, &set);
    sched_setaffinity(0, sizeof set, &set);
}

static void *client(void *argument) {
    long number = (long)argument;
    int idle[EACH], count = 0, poll = epoll_create1(0);
    unsigned short seed[3] = {number, 1, 2};
    char input[4096];
    struct epoll_event events[256];
    pin(first_core + number);
    for (int at = 0; at < EACH; at++) {
        int socket = idle[count++] = far[number * EACH + at];
        epoll_ctl(poll, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = socket}});
    }
    for (double due = seconds(CLOCK_MONOTONIC); !is_over;) {
        for (; due < seconds(CLOCK_MONOTONIC); due -= log(1 - erand48(seed)) * CLIENTS / rate)
            if (count) send(idle[--count], request, sizeof request, 0);
        for (int at = 0, ready = epoll_wait(poll, events, 256, 0); at < ready; at++)
            if (recv(events[at].data.fd, input, sizeof input, MSG_DONTWAIT) > 0) idle[count++] = events[at].data.fd;
    }
    close(poll);
    return 0;
}

static struct {
    int fd;
    unsigned *sq_tail, *cq_head, *cq_tail, sq_mask, cq_mask, unsent;
    struct io_uring_sqe *sqes;
    struct io_uring_cqe *cqes;
    struct io_uring_buf_ring *spare;
} ring;
static char buffers[BUFFERS][BUFFER];

static void give_buffer(int id) {
    struct io_uring_buf *it = &ring.spare->bufs[ring.spare->tail % BUFFERS];
    it->addr = (long)buffers[id], it->len = BUFFER, it->bid = id;
    __atomic_store_n(&ring.spare->tail, ring.spare->tail + 1, __ATOMIC_RELEASE);
}

static void open_ring(void) {
    struct io_uring_params it = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
    if ((ring.fd = syscall(SYS_io_uring_setup, 4096, &it)) < 0) perror("io_uring_setup"), exit(1);
    int both = PROT_READ | PROT_WRITE;
    char *shared = mmap(0, it.cq_off.cqes + it.cq_entries * 16 + it.sq_entries * 4, both, MAP_SHARED, ring.fd, 0);
    ring.sqes = mmap(0, it.sq_entries * sizeof *ring.sqes, both, MAP_SHARED, ring.fd, IORING_OFF_SQES);
    ring.sq_tail = (void *)(shared + it.sq_off.tail), ring.cq_head = (void *)(shared + it.cq_off.head);
    ring.cq_tail = (void *)(shared + it.cq_off.tail), ring.cqes = (void *)(shared + it.cq_off.cqes);
    ring.sq_mask = it.sq_entries - 1, ring.cq_mask = it.cq_entries - 1, ring.unsent = 0;
    for (unsigned at = 0; at < it.sq_entries; at++) ((unsigned *)(shared + it.sq_off.array))[at] = at;
    ring.spare = mmap(0, BUFFERS * 16, both, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    struct io_uring_buf_reg spare = {.ring_addr = (long)ring.spare, .ring_entries = BUFFERS};
    if (syscall(SYS_io_uring_register, ring.fd, IORING_REGISTER_PBUF_RING, &spare, 1) < 0) perror("buffers"), exit(1);
    if (syscall(SYS_io_uring_register, ring.fd, IORING_REGISTER_FILES, near, ALL) < 0) perror("files"), exit(1);
    for (int id = 0; id < 512; id++) give_buffer(id);
}

static void queue(struct io_uring_sqe entry) {
    entry.flags |= IOSQE_FIXED_FILE;
    ring.sqes[(*ring.sq_tail + ring.unsent++) & ring.sq_mask] = entry;
}

static void enter(void) {
    __atomic_store_n(ring.sq_tail, *ring.sq_tail + ring.unsent, __ATOMIC_RELEASE);
    syscall(SYS_io_uring_enter, ring.fd, ring.unsent, 0, IORING_ENTER_GETEVENTS, 0, 0);
    ring.unsent = 0;
}

static void await_requests(int at) {
    queue((struct io_uring_sqe){
        .opcode = IORING_OP_RECV, .fd = at, .ioprio = IORING_RECV_MULTISHOT, .flags = IOSQE_BUFFER_SELECT, .user_data = at});
}

static void connect_all(int is_unix) {
    int listener = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    bind(listener, (void *)&address, length), listen(listener, 64), getsockname(listener, (void *)&address, &length);
    for (int at = 0; at < ALL; at++) {
        int pair[2];
        if (is_unix && !socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair)) {
            near[at] = pair[0], far[at] = pair[1];
            continue;
        }
        connect(far[at] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, length);
        near[at] = accept4(listener, 0, 0, SOCK_NONBLOCK);
        setsockopt(far[at], IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
        setsockopt(near[at], IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    }
    close(listener);
}

static void serve(const char *mode, double length) {
    static int held[8][ALL];
    int counts[8] = {0}, poll = epoll_create1(0), receives = !strcmp(mode, "uring"), sends = receives || !strcmp(mode, "sends");
    int is_reversed = !strcmp(mode, "reversed"), is_link = !strcmp(mode, "tcp") || !strcmp(mode, "unix");
    int hold = is_link || !strcmp(mode, "quiet") ? 1 : 5;
    static struct epoll_event events[ALL];
    pthread_t threads[CLIENTS];
    connect_all(!strcmp(mode, "unix"));
    if (sends) open_ring();
    for (int at = 0; at < ALL; at++)
        if (receives) await_requests(at);
        else epoll_ctl(poll, EPOLL_CTL_ADD, near[at], &(struct epoll_event){EPOLLIN | EPOLLOUT | EPOLLET, {.fd = at}});
    is_over = 0;
    for (long number = 0; number < CLIENTS; number++) pthread_create(&threads[number], 0, client, (void *)number);
    if (!strcmp(mode, "private")) usleep(20000), unshare(CLONE_FILES);
    double next = seconds(CLOCK_MONOTONIC), reading = 0, writing = 0, served = 0;
    for (int turn = 0; turn < 200 + length * 1000; turn++) {
        if (turn == 200) reading = writing = served = 0;
        int *fresh = held[turn % 8], *count = &counts[turn % 8], old = (turn + 8 - hold) % 8;
        double began = seconds(CLOCK_THREAD_CPUTIME_ID);
        *count = 0;
        if (receives) {
            for (int before = -1; before < *count; ) {
                before = *count, enter();
                for (; *ring.cq_head != __atomic_load_n(ring.cq_tail, __ATOMIC_ACQUIRE); ++*ring.cq_head) {
                    struct io_uring_cqe it = ring.cqes[*ring.cq_head & ring.cq_mask];
                    if (it.res > 0) fresh[(*count)++] = it.user_data, give_buffer(it.flags >> IORING_CQE_BUFFER_SHIFT);
                    if (!(it.flags & IORING_CQE_F_MORE)) await_requests(it.user_data);
                }
            }
        } else {
            for (int at = 0, ready = epoll_wait(poll, events, ALL, 0); at < ready; at++)
                if (events[at].events & EPOLLIN && recv(near[events[at].data.fd], buffers[0], BUFFER, 0) > 0)
                    fresh[(*count)++] = events[at].data.fd;
        }
        double read = seconds(CLOCK_THREAD_CPUTIME_ID);
        for (int at = 0; at < counts[old]; at++) {
            int to = held[old][is_reversed ? counts[old] - 1 - at : at];
            if (!sends) send(near[to], answer, sizeof answer, 0);
            else queue((struct io_uring_sqe){.opcode = IORING_OP_SEND, .fd = to, .addr = (long)answer,
                                             .len = sizeof answer, .flags = IOSQE_CQE_SKIP_SUCCESS});
        }
        if (sends) enter();
        reading += read - began, writing += seconds(CLOCK_THREAD_CPUTIME_ID) - read, served += counts[old];
        double rest = (next += 0.001) - seconds(CLOCK_MONOTONIC);
        if (rest > 0) usleep(rest * 1e6);
    }
    printf("%-8s read %.2f write %.2f all %.2f µs, %.0f/s\n", mode, reading * 1e6 / served, writing * 1e6 / served,
           (reading + writing) * 1e6 / served, served / length);
    is_over = 1;
    for (int number = 0; number < CLIENTS; number++) pthread_join(threads[number], 0);
    for (int at = 0; at < ALL; at++) shutdown(near[at], SHUT_RDWR), close(near[at]), close(far[at]);
    close(poll);
    if (sends) close(ring.fd);
}

int main(int count, char **words) {
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){3 * ALL, 3 * ALL});
    rate = atof(words[1]), first_core = atoi(words[4]);
    pin(atoi(words[3]));
    for (int at = 5; at < count; at++) serve(words[at], atof(words[2]));
}
