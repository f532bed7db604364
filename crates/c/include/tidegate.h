// Tidegate's client, for gateways. Link with -ltidegate_c. The manual is docs/c.md.
//
// Any thread may make any call. A null pointer, text that is not UTF-8, a number out of range, and a handle
// that is zero, closed or of another type are all TIDEGATE_INVALID, and change nothing.
// Times are in microseconds. A timeout of 0 does not wait, and TIDEGATE_FOREVER sets no limit.

#ifndef TIDEGATE_H
#define TIDEGATE_H

// Made from crates/c/src by `UPDATE_HEADER=1 cargo test -p tidegate-c`.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// A timeout that never passes.
#define TIDEGATE_FOREVER -1

// How a call ended. `tidegate_error` has the words for all but the first.
typedef enum tidegate_status {
    TIDEGATE_OK = 0,
    // The timeout passed first. Nothing is lost.
    TIDEGATE_TIMEOUT = 1,
    // An argument cannot be used. Nothing was done.
    TIDEGATE_INVALID = 2,
    // The cluster has no actor, set or endpoint of that name. Nothing was done.
    TIDEGATE_UNKNOWN_NAME = 3,
    // A file cannot be read, no node answers, or the nodes refuse the key.
    TIDEGATE_CANNOT_CONNECT = 4,
    // Another gateway has taken the endpoint, the key does not allow it, or the connection has ended.
    TIDEGATE_DETACHED = 5,
    // The system refused a resource, or the library has a bug. Brake, and start the program again.
    TIDEGATE_FAILED = 6,
} tidegate_status;

// What a gateway is told. The machine must brake on all but the last two, and on any value that it does not know.
typedef enum tidegate_signal_type {
    // A safety command was late or barred, the attachment has just begun, or the call has failed.
    // It needs no resume: the next command may move the machine.
    TIDEGATE_GO_SAFE = 0,
    // A declared stop, ahead of its turn. No ordinary command follows until the actor's latch has it too.
    TIDEGATE_TRIP = 1,
    // No command has come for the time given to `tidegate_attach`. It is told once for each silence.
    TIDEGATE_SILENCE = 2,
    // From an actor. Commands come in order, at most once, and never after they have expired.
    TIDEGATE_COMMAND = 3,
    // The call ended with TIDEGATE_TIMEOUT.
    TIDEGATE_NOTHING = 4,
} tidegate_signal_type;

typedef enum tidegate_outcome {
    // It ran in time or not at all, and can no longer start. Go safe, and do not blindly send it again.
    TIDEGATE_UNCONFIRMED = 0,
    // Not accepted, and can never be delivered.
    TIDEGATE_REFUSED = 1,
    // Was not delivered and never will be.
    TIDEGATE_MISSED = 2,
    // Time is reserved for it, and it is synced on two nodes.
    TIDEGATE_ACCEPTED = 3,
    // Its turn ran inside its window, and counts.
    TIDEGATE_DELIVERED = 4,
} tidegate_outcome;

// Priority decides who is refused, and the deadline who runs next.
typedef enum tidegate_priority {
    TIDEGATE_SAFETY = 1,
    TIDEGATE_CONTROL = 2,
    TIDEGATE_NORMAL = 3,
    TIDEGATE_BULK = 4,
} tidegate_priority;

// How far `tidegate_wait` waits, for every recipient.
typedef enum tidegate_stage {
    // Until it is accepted, or whatever comes in its place.
    TIDEGATE_UNTIL_ACCEPTED = 1,
    // Until it is delivered, refused, missed or unconfirmed: by its deadline, 0.2% of that, and the report bound.
    TIDEGATE_UNTIL_OUTCOME = 2,
    // The same, and until what is unconfirmed has settled.
    TIDEGATE_UNTIL_SETTLED = 3,
} tidegate_stage;

typedef enum tidegate_group {
    // Either every member's turn counts or none does.
    TIDEGATE_ATOMIC = 1,
    // Atomic, and each member's turn ends before the next one's starts.
    TIDEGATE_ORDERED = 2,
} tidegate_group;

// A connection to a cluster.
typedef struct tidegate_client {
    uint64_t id;
} tidegate_client;

// A machine for which this program is the gateway.
typedef struct tidegate_endpoint {
    uint64_t id;
} tidegate_endpoint;

// The texts are those of a command, or of the expired one that "go safe" stands for, and otherwise empty.
// They last until the same thread next calls `tidegate_next`.
typedef struct tidegate_signal {
    enum tidegate_signal_type type;
    // Whether the command has the priority `safety`.
    bool is_safety;
    // The actor that sent it, such as "crane/0".
    const char *from;
    // Such as "lift".
    const char *kind;
    // Its fields, as JSON.
    const char *json;
    // When a command expires, on the clock of `tidegate_now_us`. It is 0 for all else.
    int64_t expires_us;
    // The most time that can have passed since a trip was sent. It is -1 if unknown, and for all else.
    int64_t age_us;
} tidegate_signal;

// A send whose outcomes can be waited for.
typedef struct tidegate_ticket {
    uint64_t id;
} tidegate_ticket;

// What became of one message. No text is null.
typedef struct tidegate_report {
    enum tidegate_outcome outcome;
    // Whether no further report follows.
    bool is_final;
    // The recipient. For a group that failed, the member that caused it, if one did.
    const char *to;
    // Why it was refused or missed, as a name such as "overloaded" or "constraint". Otherwise empty.
    const char *reason;
    // The same in words.
    const char *detail;
    // When to try again after "overloaded", "id_pending" or "ids_full". Otherwise 0.
    int64_t retry_after_us;
    // The least time from a delivered message's turn to the arrival of this report. Otherwise 0.
    int64_t age_least_us;
    // The most.
    int64_t age_most_us;
} tidegate_report;

// When and how urgently to deliver. The first two have no default.
typedef struct tidegate_terms {
    // A `tidegate_priority`.
    uint32_t priority;
    // The deadline, from the call.
    int64_t within_us;
    // Not to be delivered earlier than this.
    int64_t release_us;
    // Counts as sent this much earlier, such as when a sensor was read.
    int64_t backdate_us;
} tidegate_terms;

// One message of a group, with the arguments of `tidegate_send`.
typedef struct tidegate_member {
    const char *to;
    const char *kind;
    const char *json;
} tidegate_member;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Reads a cluster file and a key file, and connects. It fails if no node answers within five seconds.
enum tidegate_status tidegate_connect(const char *cluster_file,
                                      const char *key_file,
                                      struct tidegate_client *client);

// Likewise, but tries again for a cluster that is not up yet, until `timeout_us` has passed. A try takes five seconds.
enum tidegate_status tidegate_connect_when_up(const char *cluster_file,
                                              const char *key_file,
                                              int64_t timeout_us,
                                              struct tidegate_client *client);

// How many nodes the client has heard in the last four seconds.
enum tidegate_status tidegate_nodes_connected(struct tidegate_client client, size_t *count);

// Waits until every send is accepted or has an outcome. Then it releases the client's tickets and endpoints and ends
// the connection, which it also does after TIDEGATE_TIMEOUT. A gateway that has not called `tidegate_detach` has
// crashed. One that has takes up to a second of the time that is left to be heard leaving.
enum tidegate_status tidegate_close(struct tidegate_client client,
                                    int64_t timeout_us);

// Becomes the gateway of an endpoint such as "hoist/0", in place of any other, and waits until its actors send
// here. The first signal is TIDEGATE_GO_SAFE. With TIDEGATE_FOREVER as `silence_us`, no silence is ever told.
enum tidegate_status tidegate_attach(struct tidegate_client client,
                                     const char *name,
                                     int64_t silence_us,
                                     int64_t timeout_us,
                                     struct tidegate_endpoint *endpoint);

// Waits for the next signal. A command counts as delivered when this returns it.
//
// After TIDEGATE_TIMEOUT the signal is TIDEGATE_NOTHING, and after any other failure TIDEGATE_GO_SAFE. A signal
// handler that runs on this thread also ends the wait, with TIDEGATE_TIMEOUT.
enum tidegate_status tidegate_next(struct tidegate_endpoint endpoint,
                                   int64_t timeout_us,
                                   struct tidegate_signal *signal);

// A descriptor for `poll` or `epoll`. Whenever it is readable, call `tidegate_next` with a timeout of 0 until that
// gives TIDEGATE_TIMEOUT. Neither read nor close it. It lasts until the endpoint is detached or its client closed.
enum tidegate_status tidegate_descriptor(struct tidegate_endpoint endpoint,
                                         int *fd);

// Leaves the endpoint in good order, so that its next gateway costs no resume. Every other end is a crash. It is
// final, so call it for a planned end such as SIGTERM, and never after the machine has failed. Another thread that
// waits for its next signal gets TIDEGATE_DETACHED.
enum tidegate_status tidegate_detach(struct tidegate_endpoint endpoint);

// The clock on which commands expire. No time daemon changes it, and it counts a suspend.
int64_t tidegate_now_us(void);

// How long a command may still be acted on. Check it last, just before the machine acts. It is 0 once the command
// has expired, for every other signal, and for null.
int64_t tidegate_time_left_us(const struct tidegate_signal *signal);

// Waits for a send's reports: one for a message or a group, and one for each member of a broadcast. `stage` is a
// `tidegate_stage`. The reports last until the same thread next calls this.
enum tidegate_status tidegate_wait(struct tidegate_ticket ticket,
                                   uint32_t stage,
                                   int64_t timeout_us,
                                   const struct tidegate_report **reports,
                                   size_t *count);

// Waits until every recipient's gateway has been handed this stop as a trip, and names the recipients of which that
// is not known by the deadline. That is all of them, unless the rules declare the trip. The names last until the
// same thread next calls this.
enum tidegate_status tidegate_not_braked(struct tidegate_ticket ticket,
                                         int64_t timeout_us,
                                         const char *const **names,
                                         size_t *count);

// Frees a ticket. That does not cancel its send.
enum tidegate_status tidegate_release(struct tidegate_ticket ticket);

// Sends a message to an actor such as "crane/0", and does not wait. A client's messages to one actor are delivered
// in the order of sending. `json` is null for a message with no fields. `ticket` is null if no outcome is wanted.
enum tidegate_status tidegate_send(struct tidegate_client client,
                                   const char *to,
                                   const char *kind,
                                   const char *json,
                                   struct tidegate_terms terms,
                                   struct tidegate_ticket *ticket);

// Like `tidegate_send`, under an id of up to 256 bytes. It is safe to send again until it is delivered, even after a
// crash: a repeat to the same actor under the same key's name gets the first outcome, and never runs again.
enum tidegate_status tidegate_send_with_id(struct tidegate_client client,
                                           const char *id,
                                           const char *to,
                                           const char *kind,
                                           const char *json,
                                           struct tidegate_terms terms,
                                           struct tidegate_ticket *ticket);

// Sends a message to each member of a set. Each has its own outcome, and none holds back another.
enum tidegate_status tidegate_broadcast(struct tidegate_client client,
                                        const char *set,
                                        const char *kind,
                                        const char *json,
                                        struct tidegate_terms terms,
                                        struct tidegate_ticket *ticket);

// Sends messages to distinct actors, which are delivered whole or not at all. They have one outcome.
// `group` is a `tidegate_group`.
enum tidegate_status tidegate_send_group(struct tidegate_client client,
                                         uint32_t group,
                                         const struct tidegate_member *members,
                                         size_t count,
                                         struct tidegate_terms terms,
                                         struct tidegate_ticket *ticket);

// Why this thread's last failed call failed. It is never null, and lasts until the thread's next failure.
const char *tidegate_error(void);

// The library's version, such as "0.9.0".
const char *tidegate_version(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* TIDEGATE_H */
