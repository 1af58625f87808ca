#include "io/client_acceptor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "io/descriptor_limit.h"

namespace epochgraph {
namespace {

constexpr Duration kExpiryCheckInterval = 1s;
constexpr Duration kLogInterval = 10s;

bool is_reserved_descriptor(const FileDescriptor& socket) {
  return std::cmp_greater_equal(socket.get_number(), get_client_descriptor_limit());
}

}  // namespace

struct ClientAcceptor::SilentConnection final : DescriptorWatcher {
  SilentConnection(ClientAcceptor& owner, Port& accepting_port, FileDescriptor new_socket)
      : acceptor(owner),
        port(accepting_port),
        socket(std::move(new_socket)),
        expiry_time(owner.loop_.get_iteration_time() + port.silence_timeout) {
    acceptor.loop_.watch_descriptor(socket.get_number(), EPOLLIN, *this);
  }
  ~SilentConnection() override { acceptor.loop_.remove_watcher(socket.get_number()); }

  void handle_events(std::uint32_t /*events*/) override { acceptor.release_connection(*this); }

  ClientAcceptor& acceptor;
  Port& port;
  FileDescriptor socket;
  MonotonicTime expiry_time;
  std::list<SilentConnection>::iterator position;
};

ClientAcceptor::ClientAcceptor(EpollEventLoop& loop, std::size_t max_silent_count)
    : loop_(loop), max_silent_count_(max_silent_count) {
  close_expired_connections();
}

ClientAcceptor::~ClientAcceptor() { loop_.cancel_timer(expiry_timer_); }

Status ClientAcceptor::listen_on(const std::string& address, Duration silence_timeout,
                                 Listener::AcceptHandler handler) {
  auto port = std::make_unique<Port>(Port{silence_timeout, std::move(handler)});
  auto listener = Listener::listen_on(loop_, address, [this, &port = *port](FileDescriptor socket) {
    accept_socket(port, std::move(socket));
  });
  RETURN_IF_ERROR(listener);
  port->listener = *std::move(listener);
  ports_.push_back(std::move(port));
  return {};
}

void ClientAcceptor::stop_listening() {
  for (const std::unique_ptr<Port>& port : ports_) port->listener.reset();
}

void ClientAcceptor::accept_socket(Port& port, FileDescriptor socket) {
  if (silent_connections_.size() >= max_silent_count_) close_oldest_silent_connection();
  // The duplicate gets the lowest free number.
  while (is_reserved_descriptor(socket) && close_oldest_silent_connection())
    socket = FileDescriptor(fcntl(socket.get_number(), F_DUPFD_CLOEXEC, 0));
  if (socket.is_open() && !is_reserved_descriptor(socket)) {
    const auto position =
        silent_connections_.emplace(silent_connections_.end(), *this, port, std::move(socket));
    position->position = position;
  } else if (loop_.get_iteration_time() >= next_log_time_) {
    next_log_time_ = loop_.get_iteration_time() + kLogInterval;
    spdlog::warn(
        "refusing connections on {}: too few of the {} file descriptors (ulimit -n) are free",
        port.listener->get_address(), get_descriptor_limit());
  }
}

bool ClientAcceptor::close_oldest_silent_connection() {
  while (!silent_connections_.empty()) {
    char first_byte = 0;
    if (recv(silent_connections_.front().socket.get_number(), &first_byte, 1, MSG_PEEK) <= 0) {
      silent_connections_.pop_front();
      return true;
    }
    release_connection(silent_connections_.front());
  }
  return false;
}

void ClientAcceptor::release_connection(SilentConnection& connection) {
  loop_.remove_watcher(connection.socket.get_number());
  connection.port.handler(std::move(connection.socket));
  silent_connections_.erase(connection.position);
}

void ClientAcceptor::close_expired_connections() {
  std::erase_if(silent_connections_, [&](const SilentConnection& connection) {
    return connection.expiry_time < loop_.get_iteration_time();
  });
  expiry_timer_ = loop_.start_timer(kExpiryCheckInterval, [this] { close_expired_connections(); });
}

}  // namespace epochgraph
