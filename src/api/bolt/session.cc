#include "api/bolt/session.h"

#include "api/bolt/routing_table.h"
#include "gateway/query/session.h"

namespace epochgraph::bolt {
namespace {

constexpr std::string_view kPreamble = "\x60\x60\xb0\x17";
constexpr std::size_t kHandshakeBytes = 20;
constexpr std::size_t kSmallMessageBytes = 64 << 10;
// An open result keeps its plan, whose size is estimated from that of the query's text.
constexpr std::size_t kPlanBytesPerQueryByte = 64;
// Below the 0.8 to 1.2 s after which a driver retries a transaction whose connection has failed.
constexpr Duration kMaxUnannouncedDuration = 500ms;
constexpr ErrorCode kInvalid = ErrorCode::kInvalidRequest;

const Value& get_field(const Message& message, std::size_t index, ValueType type) {
  if (index >= message.fields.size() || message.fields[index].get_type() != type) {
    throw_error(kInvalid, "field {} of message {:#04x} must be a {}", index + 1,
                static_cast<int>(message.tag), get_type_name(type));
  }
  return message.fields[index];
}

std::size_t measure_result(const StatementResult& rows, const SnapshotLabel& label) {
  std::size_t byte_size = rows.profile.get_byte_size();
  for (const Value& value : rows.values) byte_size += value.get_byte_size();
  for (const StreamSeq& position : label.positions)
    byte_size += sizeof(position) + position.stream.size();
  for (const std::string& name : label.fresh_sources)
    byte_size += sizeof(std::string) + name.size();
  return byte_size;
}

void clear_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kSmallMessageBytes) buffer.shrink_to_fit();
}

}  // namespace

template <typename Handler>
auto Session::await_callback(Handler handler) {
  is_waiting_ = true;
  return [this, weak_self = weak_from_this(), handler = std::move(handler)](auto... results) {
    const std::shared_ptr<Session> self = weak_self.lock();
    if (!self) return;
    is_waiting_ = false;
    handler(std::move(results)...);
    if (!is_consuming_) transport_.resume_input();
  };
}

Session::Session(const Services& services, Transport& transport)
    : services_(services), transport_(transport) {
  gateway_session_->mark_pooled();
}

Session::~Session() {
  abandon_transaction();
  QueryFrontend::close_session(*gateway_session_);
}

std::size_t Session::consume_input(std::string_view input) {
  const std::size_t input_size = input.size();
  if (state_ == State::kHandshake) negotiate_version(input);
  is_consuming_ = true;
  // The token may have been revoked while the client did not read.
  if (const Status status = fetch_ ? authorize_read() : Status(); !status) {
    fetch_.reset();
    send_failure(status.get_error());
  }
  while (state_ != State::kHandshake && !is_closed()) {
    // The query's failure makes the session ignore the messages before the RESET.
    if (is_waiting_ && has_queued_reset(input))
      services_.frontend.interrupt_query(*gateway_session_);
    if (is_waiting_ || transport_.is_output_full()) break;
    if (fetch_) {
      continue_fetch();
      continue;
    }
    if (is_transfer_requested_ && is_transferable()) break;
    const std::size_t previous_size = input.size();
    const bool is_complete = incoming_message_.consume_input(input);
    scanned_input_bytes_ -= std::min(scanned_input_bytes_, previous_size - input.size());
    const std::size_t max_bytes =
        is_authenticated() ? services_.settings.bolt_max_message_bytes : kSmallMessageBytes;
    if (get_incoming_bytes() > max_bytes) {
      send_failure(make_error(ErrorCode::kRequestTooLarge,
                              "the message exceeds the limit of {} bytes", max_bytes));
      state_ = State::kClosed;
    }
    if (!is_complete || is_closed()) break;
    if (get_incoming_bytes() > kSmallMessageBytes) {
      decode_on_worker();
    } else {
      handle_decoded_message(decode_message(incoming_message_.take_message()));
    }
  }
  is_consuming_ = false;
  return input_size - input.size();
}

SessionState Session::export_state() const {
  return {has_logon_message_, is_notification_enabled_, value_format_, token_,
          gateway_session_->get_min_epoch()};
}

void Session::import_state(SessionState state) {
  state_ = State::kReady;
  has_logon_message_ = state.has_logon_message;
  is_notification_enabled_ = state.is_notification_enabled;
  value_format_ = state.value_format;
  token_ = std::move(state.token);
  gateway_session_->require_epoch(state.min_epoch);
}

bool Session::has_queued_reset(std::string_view input) {
  constexpr std::string_view kResetMessage = "\xb0\x0f";
  std::string_view rest = input.substr(scanned_input_bytes_);
  for (std::string message; consume_chunks(rest, message); message.clear()) {
    if (message == kResetMessage) return true;
    scanned_input_bytes_ = input.size() - rest.size();
  }
  return false;
}

void Session::decode_on_worker() {
  const auto message = std::make_shared<std::optional<Result<Message>>>();
  auto handle_result = await_callback([this](const Result<Message>& decoded) {
    // As inside consume_input: an operation that ends at once must not resume the input.
    is_consuming_ = true;
    handle_decoded_message(decoded);
    is_consuming_ = false;
  });
  services_.frontend.get_loop().run_on_worker(
      WorkerQueue::kCompute,
      [message, assembler = std::exchange(incoming_message_, {})]() mutable {
        message->emplace(decode_message(assembler.take_message()));
      },
      [message, handle_result = std::move(handle_result)] { handle_result(std::move(**message)); });
}

void Session::handle_decoded_message(const Result<Message>& message) {
  const Status status =
      message ? catch_error([&] { handle_message(*message); }) : message.get_error();
  if (!status) send_failure(status.get_error());
}

void Session::negotiate_version(std::string_view& input) {
  if (!kPreamble.starts_with(input.substr(0, kPreamble.size()))) state_ = State::kClosed;
  if (is_closed() || input.size() < kHandshakeBytes) return;
  // Each of four proposals is: 0, the number of lower minor versions, the minor, the major.
  int major = 0;
  int minor = 0;
  for (std::size_t offset = kPreamble.size(); offset < kHandshakeBytes && major == 0; offset += 4) {
    const auto get_byte = [&](int index) {
      return static_cast<std::uint8_t>(input[offset + index]);
    };
    const int candidate = std::min<int>(get_byte(2), 4);
    const bool is_supported = get_byte(3) == 5 || (get_byte(3) == 4 && candidate == 4);
    if (!is_supported || candidate < get_byte(2) - get_byte(1)) continue;
    major = get_byte(3);
    minor = candidate;
  }
  input.remove_prefix(kHandshakeBytes);
  transport_.get_output().append({0, 0, static_cast<char>(minor), static_cast<char>(major)});
  has_logon_message_ = major == 5 && minor >= 1;
  value_format_ = {major == 5, major == 5};
  state_ = major == 0 ? State::kClosed : State::kHello;
}

void Session::handle_message(const Message& message) {
  if (message.tag == Tag::kGoodbye) {
    state_ = State::kClosed;
  } else if (state_ == State::kHello && message.tag == Tag::kHello) {
    handle_hello(get_field(message, 0, ValueType::kMap));
  } else if (state_ == State::kLogon && message.tag == Tag::kLogon) {
    authenticate_client(get_field(message, 0, ValueType::kMap));
    send_empty_success();
  } else if (!is_authenticated()) {
    throw_error(ErrorCode::kUnauthenticated, "the connection is not authenticated");
  } else if (message.tag == Tag::kReset) {
    state_ = State::kReady;
    roll_back_transaction();
  } else if (state_ == State::kFailed) {
    send_failure({});
  } else {
    handle_ready_message(message);
  }
}

void Session::handle_ready_message(const Message& message) {
  switch (message.tag) {
    case Tag::kRun:
      return run_query(message);
    case Tag::kPull:
    case Tag::kDiscard:
      return begin_fetch(get_field(message, 0, ValueType::kMap), message.tag == Tag::kDiscard);
    case Tag::kCommit:
    case Tag::kRollback:
      return end_transaction(message.tag == Tag::kCommit);
    case Tag::kRoute:
      return fetch_routing_table(get_field(message, 2, ValueType::kMap));
    case Tag::kBegin:
      begin_transaction(get_field(message, 0, ValueType::kMap), true);
      return send_empty_success();
    case Tag::kLogoff:
      state_ = State::kLogon;
      return roll_back_transaction();
    case Tag::kTelemetry:
      return send_empty_success();
    default:
      throw_error(kInvalid, "message {:#04x} is unexpected", static_cast<int>(message.tag));
  }
}

void Session::handle_hello(const Value& extra) {
  state_ = State::kLogon;
  if (!has_logon_message_) authenticate_client(extra);
  is_notification_enabled_ =
      get_text(extra, "notifications_minimum_severity", "INFORMATION") == "INFORMATION";
  const Value& patches = get_entry(extra, "patch_bolt");
  const bool has_utc_patch =
      patches.is_list() && std::ranges::any_of(patches.get_elements(), [](const Value& patch) {
        return patch.is_string() && patch.get_string() == "utc";
      });
  value_format_.has_utc_datetimes |= has_utc_patch;
  send_message(Tag::kSuccess, [&](PackStreamWriter& writer) {
    writer.begin_map(has_utc_patch ? 4 : 3);
    writer.write_string("hints").begin_map(1).write_string("connection.recv_timeout_seconds");
    writer.write_integer(kReceiveTimeout / 1s);
    writer.write_string("server").write_string(services_.settings.bolt_agent);
    writer.write_string("connection_id");
    writer.write_string(fmt::format("bolt-{:x}", services_.frontend.get_loop().generate_random()));
    if (has_utc_patch) writer.write_string("patch_bolt").begin_list(1).write_string("utc");
  });
}

// The token is the password of the scheme "basic", or the credentials of the scheme "bearer".
void Session::authenticate_client(const Value& credentials) {
  token_ = get_text(credentials, "credentials");
  get_or_throw(services_.access_control.authorize_token(token_, AccessRole::kAny));
  state_ = State::kReady;
}

Status Session::authorize_read() const {
  return services_.access_control.authorize_token(token_, AccessRole::kRead);
}

void Session::begin_transaction(const Value& extra, bool is_explicit) {
  if (transaction_) throw_error(kInvalid, "a transaction or an auto-commit result is still open");
  transaction_ = {parse_transaction_options(extra), is_explicit, select_database(extra, false)};
  // Drivers share connections among sessions, and keep no bookmark of an uncommitted transaction.
  gateway_session_->require_synchronization();
}

void Session::end_transaction(bool is_commit) {
  if (!transaction_ || !transaction_->is_explicit) throw_error(kInvalid, "no transaction is open");
  if (!is_commit) return roll_back_transaction();
  const Epoch epoch = transaction_->options.bookmark_epoch;
  transaction_.reset();
  uncommitted_epoch_.reset();
  send_message(Tag::kSuccess, [&](PackStreamWriter& writer) {
    writer.begin_map(1).write_string("bookmark").write_string(format_bookmark(epoch));
  });
}

void Session::roll_back_transaction() {
  transaction_.reset();
  const std::optional<Epoch> epoch = std::exchange(uncommitted_epoch_, std::nullopt);
  if (!epoch) return send_empty_success();
  services_.frontend.announce_uncommitted_epoch(*epoch,
                                                await_callback([this] { send_empty_success(); }));
}

void Session::abandon_transaction() {
  transaction_.reset();
  if (uncommitted_epoch_) services_.frontend.announce_uncommitted_epoch(*uncommitted_epoch_, [] {});
}

void Session::set_uncommitted_epoch(Epoch epoch) {
  uncommitted_epoch_ = epoch;
  EventLoop& loop = services_.frontend.get_loop();
  loop.cancel_timer(announcement_timer_);
  announcement_timer_ = loop.start_timer(kMaxUnannouncedDuration, [weak_self = weak_from_this()] {
    const std::shared_ptr<Session> self = weak_self.lock();
    if (self && self->uncommitted_epoch_)
      self->services_.frontend.announce_uncommitted_epoch(*self->uncommitted_epoch_, [] {});
  });
}

void Session::run_query(const Message& message) {
  get_or_throw(authorize_read());
  if (!transaction_ || !transaction_->is_explicit) {
    begin_transaction(get_field(message, 2, ValueType::kMap), false);
  }
  const auto max_bytes = static_cast<std::size_t>(services_.settings.bolt_max_open_result_bytes);
  if (transaction_->result_bytes > max_bytes) {
    throw_error(ErrorCode::kLimitExceeded,
                "the transaction's unfetched results exceed bolt_max_open_result_bytes ({})",
                max_bytes);
  }
  QueryRequest request{.options = transaction_->options.query, .session = gateway_session_};
  const std::string_view text = get_field(message, 0, ValueType::kString).get_string();
  request.statements.push_back({text, get_field(message, 1, ValueType::kMap)});
  transaction_->query_start_time = services_.frontend.get_loop().get_time();
  transaction_->query_bytes = text.size();
  services_.frontend.execute_queries(std::move(request),
                                     await_callback([this](Result<QueryResponse> response) {
                                       handle_query_response(std::move(response));
                                     }));
}

void Session::handle_query_response(Result<QueryResponse> response) {
  if (!response || !response->results[0]) {
    const Error& error = response ? response->results[0].get_error() : response.get_error();
    // A retry would overrun the client's timeout, whatever the query was waiting for.
    const Duration timeout = transaction_->options.query.timeout;
    constexpr Duration kDriverRetryDelay = 1s;
    const Duration elapsed =
        services_.frontend.get_loop().get_time() - transaction_->query_start_time;
    const bool has_timed_out = is_retryable(error.code) &&
                               transaction_->options.has_client_timeout &&
                               (elapsed >= timeout / 2 || elapsed + kDriverRetryDelay >= timeout);
    return send_failure(error, has_timed_out);
  }
  const std::int64_t query_id = transaction_->query_count++;
  OpenResult& result = transaction_->results[query_id];
  result = {*std::move(response->results[0]), std::move(response->label), sizeof(OpenResult)};
  result.byte_size += measure_result(result.rows, result.label) +
                      transaction_->query_bytes * kPlanBytesPerQueryByte;
  transaction_->result_bytes += result.byte_size;

  // The first query fixes the transaction's epoch.
  TransactionOptions& options = transaction_->options;
  if (!result.label.is_closed && result.label.epoch > options.bookmark_epoch)
    set_uncommitted_epoch(result.label.epoch);
  options.bookmark_epoch = std::max(options.bookmark_epoch, result.label.epoch);
  options.query = {
      .timeout = options.query.timeout,
      .at_epoch = result.label.epoch,
      .include_positions = options.query.include_positions,
      .had_max_staleness = options.query.max_staleness || options.query.had_max_staleness,
      .fresh_sources = result.label.fresh_sources};
  send_message(Tag::kSuccess, [&](PackStreamWriter& writer) {
    writer.begin_map(transaction_->is_explicit ? 3 : 2).write_string("t_first").write_integer(0);
    writer.write_string("fields").begin_list(result.rows.columns.size());
    for (const std::string& column : result.rows.columns) writer.write_string(column);
    if (transaction_->is_explicit) writer.write_string("qid").write_integer(query_id);
  });
}

void Session::begin_fetch(const Value& extra, bool is_discard) {
  get_or_throw(authorize_read());
  // -1 means all rows, and the last query.
  const auto get_number = [&](std::string_view key) {
    const Value& value = get_entry(extra, key);
    return value.is_int() ? value.get_int() : -1;
  };
  if (!transaction_) throw_error(kInvalid, "no result is open");
  const std::int64_t query_id =
      get_number("qid") < 0 ? transaction_->query_count - 1 : get_number("qid");
  const auto entry = transaction_->results.find(query_id);
  if (entry == transaction_->results.end())
    throw_error(kInvalid, "result {} is not open", query_id);
  OpenResult& result = entry->second;
  const std::size_t remaining_count = result.rows.get_row_count() - result.next_row;
  fetch_ = {query_id,
            result.next_row + std::min(remaining_count, static_cast<std::size_t>(get_number("n")))};
  if (is_discard) result.next_row = fetch_->end_row;
}

void Session::continue_fetch() {
  OpenResult& result = transaction_->results.at(fetch_->query_id);
  if (result.next_row < fetch_->end_row) {
    return send_message(Tag::kRecord, [&](PackStreamWriter& writer) {
      writer.begin_list(result.rows.columns.size());
      for (const Value& value : result.rows.get_row(result.next_row++)) {
        write_value(writer, value, result.label.catalog->schema, value_format_);
      }
    });
  }
  if (result.next_row < result.rows.get_row_count()) {
    send_message(Tag::kSuccess, [](PackStreamWriter& writer) {
      writer.begin_map(1).write_string("has_more").write_bool(true);
    });
  } else {
    send_summary(result);
    transaction_->result_bytes -= result.byte_size;
    transaction_->results.erase(fetch_->query_id);
    if (!transaction_->is_explicit) {
      transaction_.reset();
      uncommitted_epoch_.reset();
    }
  }
  fetch_.reset();
}

void Session::send_summary(const OpenResult& result) {
  const SnapshotLabel& label = result.label;
  const bool has_bookmark = !transaction_->is_explicit;
  const bool has_positions = transaction_->options.query.include_positions;
  const bool has_fresh_sources = !label.fresh_sources.empty();
  const bool has_time_offset = label.time_offset_ms > 0;
  const bool has_profile = !result.rows.profile.is_null();
  send_message(Tag::kSuccess, [&](PackStreamWriter& writer) {
    const auto write_entry = [&](std::string_view key, const Value& value) {
      write_value(writer.write_string(key), value, label.catalog->schema, value_format_);
    };
    writer.begin_map(7 + has_bookmark + has_positions + has_fresh_sources + has_profile +
                     has_time_offset + is_notification_enabled_);
    writer.write_string("type").write_string("r").write_string("t_last").write_integer(0);
    writer.write_string("db").write_string(transaction_->database);
    writer.write_string("epoch").write_integer(static_cast<std::int64_t>(label.epoch.value));
    writer.write_string("age_ms").write_integer(label.age_ms);
    writer.write_string("closed").write_bool(label.is_closed);
    write_entry("epoch_time", Value::make_datetime(label.epoch_time));
    if (has_time_offset)
      write_entry("unconfirmed_time", Value::make_datetime(label.get_read_time()));
    if (has_profile) write_entry("epochgraph_profile", result.rows.profile);
    if (has_bookmark) {
      writer.write_string("bookmark")
          .write_string(format_bookmark(transaction_->options.bookmark_epoch));
    }
    if (has_fresh_sources) {
      writer.write_string("fresh_sources").begin_list(label.fresh_sources.size());
      for (const std::string& name : label.fresh_sources) writer.write_string(name);
    }
    if (has_positions) {
      writer.write_string("positions").begin_map(label.positions.size());
      for (const StreamSeq& position : label.positions) {
        writer.write_string(position.stream).write_integer(static_cast<std::int64_t>(position.seq));
      }
    }
    if (!is_notification_enabled_) return;
    // For the drivers that hide unknown keys of the summary, as the JavaScript one does.
    writer.write_string("notifications").begin_list(1).begin_map(4);
    writer.write_string("code").write_string("Epochgraph.Snapshot");
    writer.write_string("title").write_string("Snapshot");
    writer.write_string("severity").write_string("INFORMATION").write_string("description");
    writer.write_string(fmt::format(R"({{"epoch":{},"age_ms":{}}})", label.epoch, label.age_ms));
  });
}

void Session::fetch_routing_table(const Value& extra) {
  get_or_throw(services_.access_control.authorize_token(token_, AccessRole::kAny));
  services_.frontend.fetch_bolt_routes(
      await_callback([this, database = select_database(extra, true)](const BoltRoutes& routes) {
        send_message(Tag::kSuccess, [&](PackStreamWriter& writer) {
          write_routing_table(writer, routes, database);
        });
      }));
}

void Session::send_message(Tag tag, absl::FunctionRef<void(PackStreamWriter&)> write_field) {
  PackStreamWriter writer(outgoing_message_);
  write_field(writer.begin_structure(tag, tag == Tag::kIgnored ? 0 : 1));
  append_chunked(outgoing_message_, transport_.get_output());
  clear_buffer(outgoing_message_);
}

void Session::send_empty_success() {
  send_message(Tag::kSuccess, [](PackStreamWriter& writer) { writer.begin_map(0); });
}

// After one failure, every message is ignored until RESET.
void Session::send_failure(const Error& error, bool has_timed_out) {
  if (state_ == State::kFailed) return send_message(Tag::kIgnored, [](PackStreamWriter&) {});
  send_message(Tag::kFailure, [&](PackStreamWriter& writer) {
    writer.begin_map(2).write_string("code");
    writer.write_string(
        get_neo4j_error_code(has_timed_out ? ErrorCode::kDeadlineExceeded : error.code));
    writer.write_string("message");
    writer.write_string(fmt::format("{}: {}", get_error_name(error.code), error.message));
  });
  abandon_transaction();
  state_ = is_authenticated() ? State::kFailed : State::kClosed;
}

}  // namespace epochgraph::bolt
