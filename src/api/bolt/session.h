// The Bolt state machine of one connection, for versions 4.4 and 5.0 to 5.4. It has no socket.
// Messages are handled one after another. Threads: the event loop's.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "api/bolt/message_assembler.h"
#include "api/bolt/metadata.h"
#include "api/bolt/settings.h"
#include "api/bolt/value_writer.h"
#include "gateway/query_frontend.h"
#include "transport/access_control.h"

namespace epochgraph::bolt {

// Drivers are told to abandon a connection that is silent for kReceiveTimeout during a request.
inline constexpr Duration kReceiveTimeout = 5s;
inline constexpr Duration kKeepAliveInterval = 1s;

// Every reference outlives the sessions.
struct Services {
  QueryFrontend& frontend;
  const AccessControl& access_control;
  const BoltSettings& settings;
};

class Transport {
 public:
  virtual ~Transport() = default;
  virtual std::string& get_output() = 0;
  virtual bool is_output_full() const = 0;
  // An asynchronous operation has ended: call consume_input again.
  virtual void resume_input() = 0;
};

// What an authenticated session keeps between two transactions.
struct SessionState {
  bool has_logon_message = true;
  bool is_notification_enabled = true;
  ValueFormat value_format;
  std::string token;
  Epoch min_epoch;
};

class Session : public std::enable_shared_from_this<Session> {
 public:
  // `transport` outlives the session, which is owned by a std::shared_ptr.
  Session(const Services& services, Transport& transport);
  ~Session();

  // Makes progress until the input runs out, the output is full or an operation is pending.
  // Returns the number of bytes consumed.
  std::size_t consume_input(std::string_view input);

  // These continue a session on another loop. While a transfer is requested, consume_input starts
  // no further transaction. The export requires is_transferable(), and the import a new session.
  void request_transfer() { is_transfer_requested_ = true; }
  bool is_transferable() const {
    return state_ == State::kReady && !is_waiting_ && !transaction_ && !fetch_ &&
           incoming_message_.is_empty();
  }
  SessionState export_state() const;
  void import_state(SessionState state);

  bool is_authenticated() const { return state_ == State::kReady || state_ == State::kFailed; }
  bool is_waiting() const { return is_waiting_; }
  // An auto-commit query counts as a transaction until its rows are fetched.
  bool has_transaction() const { return transaction_.has_value(); }
  bool is_closed() const { return state_ == State::kClosed; }
  // True while the client may be waiting for a reply that is not ready.
  bool needs_keep_alive() const {
    return is_authenticated() && (is_waiting_ || get_incoming_bytes() > 0);
  }
  // The memory of the unfetched results and of a partly received message.
  std::size_t get_buffered_bytes() const {
    return get_incoming_bytes() + (transaction_ ? transaction_->result_bytes : 0);
  }
  // The size of a partly received message.
  std::size_t get_incoming_bytes() const { return incoming_message_.get_byte_count(); }

 private:
  enum class State : std::uint8_t { kHandshake, kHello, kLogon, kReady, kFailed, kClosed };

  struct OpenResult {
    StatementResult rows;
    SnapshotLabel label;
    std::size_t byte_size = 0;
    std::size_t next_row = 0;
  };
  struct Transaction {
    TransactionOptions options;
    bool is_explicit = false;
    std::string database;
    std::int64_t query_count = 0;
    std::map<std::int64_t, OpenResult> results;  // By query id.
    std::size_t result_bytes = 0;
    // Of the latest query.
    MonotonicTime query_start_time;
    std::size_t query_bytes = 0;
  };
  // A PULL or DISCARD in progress.
  struct Fetch {
    std::int64_t query_id = 0;
    std::size_t end_row = 0;
  };

  void negotiate_version(std::string_view& input);
  // Whether a complete RESET is among the messages of `input`, which is not consumed.
  bool has_queued_reset(std::string_view input);
  // Decoding a large message would delay the replies to other clients.
  void decode_on_worker();
  void handle_decoded_message(const Result<Message>& message);
  // These throw ErrorException.
  void handle_message(const Message& message);
  void handle_ready_message(const Message& message);
  void handle_hello(const Value& extra);
  void authenticate_client(const Value& credentials);
  void begin_transaction(const Value& extra, bool is_explicit);
  void end_transaction(bool is_commit);
  void run_query(const Message& message);
  void begin_fetch(const Value& extra, bool is_discard);
  void fetch_routing_table(const Value& extra);

  // Ends any transaction without a bookmark, and replies once no gateway reads before its epoch.
  void roll_back_transaction();
  // The same for a client that awaits no reply.
  void abandon_transaction();
  // Also announces `epoch` if the transaction stays open, since its connection may be broken.
  void set_uncommitted_epoch(Epoch epoch);

  Status authorize_read() const;
  void handle_query_response(Result<QueryResponse> response);
  void continue_fetch();
  void send_summary(const OpenResult& result);
  // Wraps `handler` for a QueryFrontend call. The session waits until it has run.
  template <typename Handler>
  auto await_callback(Handler handler);
  void send_message(Tag tag, absl::FunctionRef<void(PackStreamWriter&)> write_field);
  void send_empty_success();
  void send_failure(const Error& error, bool has_timed_out = false);

  Services services_;
  Transport& transport_;
  const SessionPtr gateway_session_ = QueryFrontend::create_session();
  State state_ = State::kHandshake;
  bool has_logon_message_ = true;
  bool is_notification_enabled_ = true;
  bool is_waiting_ = false;
  bool is_consuming_ = false;
  bool is_transfer_requested_ = false;
  ValueFormat value_format_;
  std::string token_;
  MessageAssembler incoming_message_;
  std::size_t scanned_input_bytes_ = 0;  // Whole messages, none of which is RESET.
  std::string outgoing_message_;
  std::optional<Transaction> transaction_;
  // The unclosed epoch that the last transaction has read, until a bookmark or a rollback.
  std::optional<Epoch> uncommitted_epoch_;
  TimerId announcement_timer_;
  std::optional<Fetch> fetch_;
};

}  // namespace epochgraph::bolt
