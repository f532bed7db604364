// Drives the library against the starter quay, from the directory of a cluster that runs.
//
// A crane gives its commands 20 to 50 ms, so a test repeats the cause of a command until one arrives.

#define _POSIX_C_SOURCE 200809L

#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <tidegate.h>

#define CHECK(condition)                                                                       \
    do {                                                                                       \
        if (!(condition)) {                                                                    \
            fprintf(stderr, "line %d: %s (%s)\n", __LINE__, #condition, tidegate_error());     \
            exit(EXIT_FAILURE);                                                                \
        }                                                                                      \
    } while (0)
#define OK(...) CHECK((__VA_ARGS__) == TIDEGATE_OK)
#define FAILS(call, status, words) CHECK((call) == (status) && strstr(tidegate_error(), words))
#define INVALID(call, words) FAILS(call, TIDEGATE_INVALID, words)

enum { PATIENCE = 20000000, EQUIPMENT = 8 };
static const tidegate_terms CONTROL = {.priority = TIDEGATE_CONTROL, .within_us = PATIENCE};
static const tidegate_terms SAFETY = {.priority = TIDEGATE_SAFETY, .within_us = PATIENCE};
static const char BOX[] = "{\"container\":\"Å 1\"}";

static tidegate_client connected(void) {
    tidegate_client client;
    OK(tidegate_connect("cluster.toml", "keys/operator.key", &client));
    return client;
}

static tidegate_endpoint attached(tidegate_client client, const char *name, int64_t silence_us) {
    tidegate_endpoint endpoint;
    tidegate_signal signal;
    OK(tidegate_attach(client, name, silence_us, PATIENCE, &endpoint));
    OK(tidegate_next(endpoint, PATIENCE, &signal));
    CHECK(signal.type == TIDEGATE_GO_SAFE && tidegate_time_left_us(&signal) == 0);
    return endpoint;
}

static const tidegate_report *outcomes(tidegate_ticket ticket, size_t expected) {
    const tidegate_report *reports;
    size_t count;
    OK(tidegate_wait(ticket, TIDEGATE_UNTIL_SETTLED, TIDEGATE_FOREVER, &reports, &count));
    OK(tidegate_release(ticket));
    CHECK(count == expected);
    return reports;
}

static void bad_arguments_are_named_and_send_nothing(void) {
    tidegate_client client = {7};
    FAILS(tidegate_connect("none.toml", "keys/operator.key", &client), TIDEGATE_CANNOT_CONNECT, "none.toml");
    CHECK(client.id == 0);
    FAILS(tidegate_connect_when_up("none.toml", "keys/operator.key", TIDEGATE_FOREVER, &client),
          TIDEGATE_CANNOT_CONNECT, "none.toml");
    FAILS(tidegate_connect("cluster.toml", "rules.toml", &client), TIDEGATE_CANNOT_CONNECT, "rules.toml");
    INVALID(tidegate_connect(NULL, "keys/operator.key", &client), "`cluster_file` is null");
    INVALID(tidegate_connect("cluster.toml", "keys/operator.key", NULL), "`client` is null");
    INVALID(tidegate_send(client, "crane/0", "stop", NULL, SAFETY, NULL), "not an open client");

    client = connected();
    tidegate_endpoint hoist = attached(client, "hoist/0", TIDEGATE_FOREVER), other;
    tidegate_ticket ticket = {7};
    FAILS(tidegate_send(client, "crane/9", "stop", NULL, SAFETY, &ticket), TIDEGATE_UNKNOWN_NAME, "crane/9");
    CHECK(ticket.id == 0);
    FAILS(tidegate_broadcast(client, "yard", "stop", NULL, SAFETY, NULL), TIDEGATE_UNKNOWN_NAME, "yard");
    FAILS(tidegate_attach(client, "hoist/9", 0, 0, &other), TIDEGATE_UNKNOWN_NAME, "hoist/9");
    INVALID(tidegate_attach(client, "hoist/0", -2, 0, &other), "`silence_us` must be");
    INVALID(tidegate_send(client, NULL, "stop", NULL, SAFETY, NULL), "`to` is null");
    INVALID(tidegate_send(client, "crane/0", NULL, NULL, SAFETY, NULL), "`kind` is null");
    INVALID(tidegate_send(client, "crane/0", "stop", "\"\xff\"", SAFETY, NULL), "`json` is not UTF-8");
    INVALID(tidegate_send(client, "crane/0", "stop", "{", SAFETY, NULL), "JSON");
    const tidegate_terms wrong[] = {
        {0, PATIENCE, 0, 0},
        {5, PATIENCE, 0, 0},
        {TIDEGATE_SAFETY, 0, 0, 0},
        {TIDEGATE_SAFETY, -1, 0, 0},
        {TIDEGATE_SAFETY, INT64_MAX, 0, 0},
        {TIDEGATE_SAFETY, PATIENCE, INT64_MIN, 0},
        {TIDEGATE_SAFETY, PATIENCE, 0, -1},
    };
    for (size_t i = 0; i < sizeof wrong / sizeof *wrong; i++) {
        INVALID(tidegate_send(client, "crane/0", "stop", NULL, wrong[i], NULL), "");
    }
    const tidegate_member member = {"crane/0", NULL, NULL};
    INVALID(tidegate_send_group(client, 0, &member, 1, CONTROL, NULL), "no kind of group");
    INVALID(tidegate_send_group(client, TIDEGATE_ATOMIC, &member, SIZE_MAX, CONTROL, NULL), "`count`");
    INVALID(tidegate_send_group(client, TIDEGATE_ATOMIC, NULL, 1, CONTROL, NULL), "`members` is null");
    INVALID(tidegate_send_group(client, TIDEGATE_ATOMIC, &member, 1, CONTROL, NULL), "`kind` is null");
    INVALID(tidegate_release((tidegate_ticket){client.id}), "not an open ticket");
    INVALID(tidegate_close(client, -2), "`timeout_us`");
    INVALID(tidegate_next(hoist, 0, NULL), "`signal` is null");
    CHECK(tidegate_time_left_us(NULL) == 0);

    // Any of those stops would have tripped the hoist by the time that this is done.
    OK(tidegate_send(client, "crane/0", "locked", BOX, CONTROL, &ticket));
    CHECK(outcomes(ticket, 1)->outcome == TIDEGATE_DELIVERED);
    tidegate_signal signal;
    CHECK(tidegate_next(hoist, 0, &signal) == TIDEGATE_TIMEOUT && signal.type == TIDEGATE_NOTHING);
    INVALID(tidegate_release(ticket), "not an open ticket");

    OK(tidegate_send(client, "crane/0", "locked", BOX, CONTROL, &ticket));
    const tidegate_report *reports;
    size_t count = 7;
    INVALID(tidegate_wait(ticket, 0, 0, &reports, &count), "no stage");
    INVALID(tidegate_wait(ticket, TIDEGATE_UNTIL_OUTCOME, 0, NULL, &count), "`reports` is null");
    CHECK(count == 0);
    // A later test needs this hoist to lift.
    OK(tidegate_detach(hoist));
    const tidegate_endpoint drive = attached(client, "drive/5", TIDEGATE_FOREVER);
    OK(tidegate_close(client, PATIENCE));
    INVALID(tidegate_close(client, 0), "not an open client");
    INVALID(tidegate_release(ticket), "not an open ticket");
    INVALID(tidegate_next(drive, 0, &signal), "not an open endpoint");
    CHECK(signal.type == TIDEGATE_GO_SAFE);
}

static void a_repeat_gets_the_first_outcome(void) {
    tidegate_ticket ticket;
    for (int run = 0; run < 2; run++) {
        tidegate_client client = connected();
        INVALID(tidegate_send_with_id(client, NULL, "crane/0", "locked", BOX, CONTROL, NULL), "`id` is null");
        INVALID(tidegate_send_with_id(client, "", "crane/0", "locked", BOX, CONTROL, NULL), "cannot be empty");
        OK(tidegate_send_with_id(client, "job-1", "crane/0", "locked", BOX, CONTROL, &ticket));
        const tidegate_report *report = outcomes(ticket, 1);
        CHECK(report->outcome == TIDEGATE_DELIVERED && report->age_most_us >= run * 300000);
        OK(tidegate_send_with_id(client, "job-1", "crane/0", "locked", "{\"container\":\"B\"}", CONTROL, &ticket));
        CHECK(strcmp(outcomes(ticket, 1)->reason, "id_reused") == 0);
        OK(tidegate_close(client, PATIENCE));
        poll(NULL, 0, 300);
    }
}

static void outcomes_say_why(void) {
    tidegate_client client = connected();
    tidegate_ticket ticket;
    size_t count;
    OK(tidegate_nodes_connected(client, &count));
    CHECK(count >= 1 && count <= 3);

    OK(tidegate_send(client, "crane/1", "fly", NULL, CONTROL, &ticket));
    const tidegate_report *report = outcomes(ticket, 1);
    CHECK(report->outcome == TIDEGATE_REFUSED && report->is_final && !strcmp(report->reason, "no_handler"));

    // Its release holds it for longer than the test runs.
    const tidegate_terms held = {TIDEGATE_NORMAL, 3600000000, 3000000000, 0};
    OK(tidegate_send(client, "carrier/5", "where", NULL, held, &ticket));
    OK(tidegate_wait(ticket, TIDEGATE_UNTIL_ACCEPTED, PATIENCE, &report, &count));
    CHECK(count == 1 && report->outcome == TIDEGATE_ACCEPTED && !report->is_final);
    CHECK(tidegate_wait(ticket, TIDEGATE_UNTIL_OUTCOME, 1000, &report, &count) == TIDEGATE_TIMEOUT);

    const tidegate_member both[] = {{"crane/0", "locked", BOX}, {"crane/1", "locked", BOX}};
    OK(tidegate_send_group(client, TIDEGATE_ORDERED, both, 2, CONTROL, &ticket));
    report = outcomes(ticket, 1);
    CHECK(report->outcome == TIDEGATE_DELIVERED && !*report->reason);
    CHECK(report->age_least_us <= report->age_most_us && report->age_most_us > 0);

    const tidegate_member broken[] = {{"crane/0", "locked", BOX}, {"crane/1", "locked", "7"}};
    OK(tidegate_send_group(client, TIDEGATE_ATOMIC, broken, 2, CONTROL, &ticket));
    report = outcomes(ticket, 1);
    CHECK(report->outcome == TIDEGATE_REFUSED && !strcmp(report->to, "crane/1"));
    CHECK(!strcmp(report->reason, "constraint") && strstr(report->detail, "twistlock"));

    OK(tidegate_send(client, "carrier/4", "arrived", NULL, CONTROL, &ticket));
    report = outcomes(ticket, 1);
    CHECK(report->outcome == TIDEGATE_MISSED && strstr(report->detail, "it has no job"));
    OK(tidegate_close(client, PATIENCE));
}

static void a_command_wakes_poll_and_then_expires(void) {
    tidegate_client client = connected();
    tidegate_endpoint hoist = attached(client, "hoist/0", TIDEGATE_FOREVER);
    struct pollfd watched = {.events = POLLIN};
    OK(tidegate_descriptor(hoist, &watched.fd));
    tidegate_signal signal;
    while (tidegate_next(hoist, 0, &signal) == TIDEGATE_OK) {}
    while (signal.type != TIDEGATE_COMMAND) {
        OK(tidegate_send(client, "crane/0", "locked", BOX, CONTROL, NULL));
        OK(tidegate_send(client, "crane/0", "lift", BOX, (tidegate_terms){TIDEGATE_CONTROL, 150000, 0, 0}, NULL));
        while (signal.type != TIDEGATE_COMMAND && poll(&watched, 1, 300) == 1) {
            tidegate_next(hoist, 0, &signal);
        }
    }
    CHECK(!strcmp(signal.from, "crane/0") && !strcmp(signal.kind, "lift") && !strcmp(signal.json, BOX));
    CHECK(!signal.is_safety && signal.expires_us > 0 && tidegate_time_left_us(&signal) <= 50000);
    poll(NULL, 0, 60);
    CHECK(tidegate_time_left_us(&signal) == 0 && tidegate_now_us() > signal.expires_us);
    OK(tidegate_close(client, PATIENCE));
    CHECK(!strcmp(signal.kind, "lift"));
}

static void only_a_detach_leaves_in_good_order(void) {
    tidegate_client client = connected();
    tidegate_signal signal;
    OK(tidegate_detach(attached(client, "drive/0", TIDEGATE_FOREVER)));
    OK(tidegate_close(client, PATIENCE));

    client = connected();
    CHECK(tidegate_next(attached(client, "drive/0", TIDEGATE_FOREVER), 500000, &signal) == TIDEGATE_TIMEOUT);
    OK(tidegate_close(client, PATIENCE));

    client = connected();
    OK(tidegate_next(attached(client, "drive/0", TIDEGATE_FOREVER), PATIENCE, &signal));
    CHECK(!strcmp(signal.kind, "stop"));
    OK(tidegate_close(client, PATIENCE));
}

static void a_stop_trips_the_gateway_and_names_those_without_one(void) {
    tidegate_client client = connected();
    tidegate_endpoint hoist = attached(client, "hoist/1", TIDEGATE_FOREVER);
    tidegate_ticket ticket;
    tidegate_signal signal;
    const char *const *names;
    size_t count;
    // The stop's own command comes last, or "go safe" in its name. It can also overtake the trip.
    for (bool tripped = false; !tripped;) {
        OK(tidegate_send(client, "crane/1", "stop", NULL, SAFETY, &ticket));
        do {
            OK(tidegate_next(hoist, PATIENCE, &signal));
            tripped |= signal.type == TIDEGATE_TRIP && !*signal.kind;
        } while (strcmp(signal.kind, "stop") != 0);
        CHECK(signal.is_safety);
    }
    OK(tidegate_not_braked(ticket, TIDEGATE_FOREVER, &names, &count));
    CHECK(count == 0);
    OK(tidegate_detach(hoist));

    OK(tidegate_send(client, "carrier/0", "stop", NULL, (tidegate_terms){TIDEGATE_SAFETY, 50000, 0, 0}, &ticket));
    OK(tidegate_not_braked(ticket, TIDEGATE_FOREVER, &names, &count));
    CHECK(count == 1 && !strcmp(names[0], "carrier/0"));

    OK(tidegate_broadcast(client, "quay", "stop", NULL, SAFETY, &ticket));
    const tidegate_report *reports = outcomes(ticket, EQUIPMENT);
    for (size_t i = 0; i < EQUIPMENT; i++) {
        CHECK(reports[i].outcome == TIDEGATE_DELIVERED);
    }
    OK(tidegate_close(client, PATIENCE));
}

static void await_status(const char *words) {
    char command[100];
    snprintf(command, sizeof command, "tidegate status 2>/dev/null | grep '%s' >/dev/null", words);
    for (const int64_t end = tidegate_now_us() + PATIENCE; system(command) != 0;) {
        CHECK(tidegate_now_us() < end);
    }
}

static void status_names_a_gateway_whose_program_takes_nothing(void) {
    tidegate_client client = connected();
    tidegate_endpoint hoist = attached(client, "hoist/1", TIDEGATE_FOREVER);
    tidegate_signal signal;
    OK(tidegate_send(client, "crane/1", "stop", NULL, SAFETY, NULL));
    await_status("hung.* hoist/1");
    await_status("NOT braked.* hoist/1");
    while (tidegate_next(hoist, 0, &signal) == TIDEGATE_OK) {}
    OK(tidegate_close(client, PATIENCE));
}

static void silence_is_told_once(void) {
    tidegate_client client = connected();
    const int64_t began = tidegate_now_us();
    tidegate_endpoint drive = attached(client, "drive/1", 100000);
    tidegate_signal signal;
    do {
        OK(tidegate_next(drive, PATIENCE, &signal));
    } while (signal.type != TIDEGATE_SILENCE);
    CHECK(tidegate_now_us() - began >= 100000);
    CHECK(tidegate_next(drive, 250000, &signal) == TIDEGATE_TIMEOUT);
    OK(tidegate_close(client, PATIENCE));
}

static void *waits_for_the_end(void *endpoint) {
    tidegate_signal signal;
    tidegate_status status;
    do {
        status = tidegate_next(*(tidegate_endpoint *)endpoint, TIDEGATE_FOREVER, &signal);
    } while (status == TIDEGATE_OK);
    // The handle is gone if this thread was slow to begin.
    CHECK((status == TIDEGATE_DETACHED || status == TIDEGATE_INVALID) && signal.type == TIDEGATE_GO_SAFE);
    return NULL;
}

static void a_wait_ends_when_its_endpoint_does(void) {
    tidegate_client client = connected(), rival = connected();
    tidegate_endpoint drives[3];
    pthread_t waiters[3];
    const char *names[] = {"drive/2", "drive/3", "drive/4"};
    for (size_t i = 0; i < 3; i++) {
        drives[i] = attached(client, names[i], TIDEGATE_FOREVER);
        CHECK(pthread_create(&waiters[i], NULL, waits_for_the_end, &drives[i]) == 0);
    }
    attached(rival, names[0], TIDEGATE_FOREVER);
    pthread_join(waiters[0], NULL);
    tidegate_signal signal;
    FAILS(tidegate_next(drives[0], 0, &signal), TIDEGATE_DETACHED, "another client");
    OK(tidegate_detach(drives[1]));
    pthread_join(waiters[1], NULL);
    OK(tidegate_close(client, PATIENCE));
    pthread_join(waiters[2], NULL);
    OK(tidegate_close(rival, PATIENCE));
}

static void signals_and_forks_stay_the_programs_own(void) {
    tidegate_client client = connected();
    // Any thread of the library that took this signal would end the process.
    sigset_t one;
    int taken;
    sigemptyset(&one);
    sigaddset(&one, SIGUSR1);
    pthread_sigmask(SIG_BLOCK, &one, NULL);
    kill(getpid(), SIGUSR1);
    CHECK(sigwait(&one, &taken) == 0 && taken == SIGUSR1);

    const pid_t child = fork();
    if (child == 0) {
        INVALID(tidegate_send(client, "crane/0", "stop", NULL, SAFETY, NULL), "after a fork");
        INVALID(tidegate_connect("cluster.toml", "keys/operator.key", &client), "after a fork");
        _exit(EXIT_SUCCESS);
    }
    int status;
    CHECK(waitpid(child, &status, 0) == child && status == 0);
    OK(tidegate_close(client, PATIENCE));
}

static void *closes(void *client) {
    OK(tidegate_close(*(tidegate_client *)client, PATIENCE));
    return NULL;
}

static void a_send_beside_a_close_is_made_whole_or_not_at_all(void) {
    // A long text keeps a send busy while the other thread closes.
    static char json[200000];
    memset(json, ' ', sizeof json - 1);
    memcpy(json, "null", 4);
    for (int round = 0; round < 20; round++) {
        tidegate_client client = connected();
        tidegate_ticket ticket;
        tidegate_status status;
        pthread_t closer;
        CHECK(pthread_create(&closer, NULL, closes, &client) == 0);
        do {
            status = tidegate_send(client, "crane/1", "where", json, CONTROL, &ticket);
        } while (status == TIDEGATE_OK);
        // Any later refusal would be of a message that has left.
        INVALID(status, "is not an open client");
        pthread_join(closer, NULL);
    }
}

static char *unreadable;
static int stuck[2], freed[2];

static void holds_the_reader(int number) {
    char byte = (char)number;
    CHECK(write(stuck[1], &byte, 1) == 1 && read(freed[0], &byte, 1) == 1);
}

static void *sends_the_unreadable(void *client) {
    CHECK(tidegate_send(*(tidegate_client *)client, "crane/0", "locked", unreadable, CONTROL, NULL) != TIDEGATE_OK);
    return NULL;
}

static void a_close_keeps_its_timeout_beside_a_send_that_is_stuck(void) {
    tidegate_client client = connected();
    size_t page = (size_t)sysconf(_SC_PAGESIZE);
    struct sigaction hold = {.sa_handler = holds_the_reader}, before;
    pthread_t sender;
    char byte;
    CHECK(posix_memalign((void **)&unreadable, page, page) == 0 && pipe(stuck) == 0 && pipe(freed) == 0);
    strcpy(unreadable, BOX);
    CHECK(mprotect(unreadable, page, PROT_NONE) == 0 && sigaction(SIGSEGV, &hold, &before) == 0);
    CHECK(pthread_create(&sender, NULL, sends_the_unreadable, &client) == 0 && read(stuck[0], &byte, 1) == 1);
    CHECK(tidegate_close(client, 10000) == TIDEGATE_TIMEOUT);
    CHECK(mprotect(unreadable, page, PROT_READ | PROT_WRITE) == 0 && write(freed[1], &byte, 1) == 1);
    pthread_join(sender, NULL);
    sigaction(SIGSEGV, &before, NULL);
    free(unreadable);
}

static tidegate_client last;

static void calls_work_in_an_exit_handler(void) {
    tidegate_ticket ticket;
    INVALID(tidegate_send(last, NULL, "where", NULL, CONTROL, NULL), "`to` is null");
    OK(tidegate_send(last, "crane/1", "where", NULL, CONTROL, &ticket));
    outcomes(ticket, 1);
    OK(tidegate_close(last, PATIENCE));
    printf("libtidegate_c %s passed\n", tidegate_version());
}

int main(void) {
    alarm(120);
    bad_arguments_are_named_and_send_nothing();
    a_repeat_gets_the_first_outcome();
    outcomes_say_why();
    a_command_wakes_poll_and_then_expires();
    only_a_detach_leaves_in_good_order();
    a_stop_trips_the_gateway_and_names_those_without_one();
    status_names_a_gateway_whose_program_takes_nothing();
    silence_is_told_once();
    a_wait_ends_when_its_endpoint_does();
    signals_and_forks_stay_the_programs_own();
    a_send_beside_a_close_is_made_whole_or_not_at_all();
    a_close_keeps_its_timeout_beside_a_send_that_is_stuck();
    last = connected();
    atexit(calls_work_in_an_exit_handler);
}
