// A gateway between one crane's actor and its hoist, for the quay that `tidegate init` writes.
//
//     tidegate key issue gateway-0 --endpoint hoist/0
//     crane_gateway cluster.toml keys/gateway-0.key hoist/0
//
// The hoist moves only while fresh commands keep coming. On anything else it brakes.

#define _POSIX_C_SOURCE 200809L

#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include <tidegate.h>

enum { SILENCE_US = 500000, SCAN_US = 100000, PATIENCE_US = 10000000 };

static volatile sig_atomic_t is_ending;

static void end(int number) {
    is_ending = number;
}

// These two stand for the machine. A real gateway writes to its controller here.
static void lift(const char *json) {
    printf("hoisting %s\n", json);
}

static void brake(const char *why) {
    printf("braking: %s\n", why);
}

static void obey(const tidegate_signal *signal) {
    switch (signal->type) {
    case TIDEGATE_NOTHING:
        break;
    case TIDEGATE_COMMAND:
        if (strcmp(signal->kind, "resume") == 0) {
            break; // The brake stays on until the next lift.
        } else if (strcmp(signal->kind, "lift") != 0) {
            brake(signal->kind);
        } else if (tidegate_time_left_us(signal) > 0) {
            // The program may have paused since it was handed the command, so the time comes last of all.
            lift(signal->json);
        } else {
            brake("a lift came too late");
        }
        break;
    case TIDEGATE_TRIP:
        brake("a trip");
        break;
    case TIDEGATE_SILENCE:
        brake("silence");
        break;
    default:
        brake("told to go safe");
    }
}

static tidegate_status serve(tidegate_client client, const char *name) {
    tidegate_endpoint hoist;
    tidegate_status status = tidegate_attach(client, name, SILENCE_US, PATIENCE_US, &hoist);
    if (status != TIDEGATE_OK) {
        return status;
    }
    printf("attached as %s\n", name);
    while (!is_ending) {
        tidegate_signal signal;
        status = tidegate_next(hoist, SCAN_US, &signal);
        obey(&signal);
        if (status != TIDEGATE_OK && status != TIDEGATE_TIMEOUT) {
            return status;
        }
    }
    // Only a planned end comes here. Any other counts as a crash, and the machine then needs a resume.
    brake("this gateway is leaving");
    return tidegate_detach(hoist);
}

int main(int argc, char **argv) {
    if (argc != 4) {
        fprintf(stderr, "usage: %s CLUSTER_FILE KEY_FILE ENDPOINT\n", argv[0]);
        return EXIT_FAILURE;
    }
    setvbuf(stdout, NULL, _IOLBF, 0);
    const struct sigaction ending = {.sa_handler = end};
    sigaction(SIGINT, &ending, NULL);
    sigaction(SIGTERM, &ending, NULL);

    brake("this gateway is starting");
    tidegate_client client;
    tidegate_status status = tidegate_connect(argv[1], argv[2], &client);
    if (status == TIDEGATE_OK) {
        status = serve(client, argv[3]);
    }
    brake("this gateway is ending");
    if (status != TIDEGATE_OK) {
        fprintf(stderr, "error: %s\n", tidegate_error());
        return EXIT_FAILURE;
    }
    // This waits until the cluster has heard that the gateway has left.
    tidegate_close(client, PATIENCE_US);
    return EXIT_SUCCESS;
}
