#include "net/detail/socket.h"

#include <fmt/format.h>
#include <linux/sock_diag.h>

#include "net/detail/congestion.h"
#include "net/detail/dial.h"
#include "net/detail/name_cache.h"
#include "net/detail/tcp_info.h"
#include "net/lookup.h"

namespace pledger::net {
namespace {

using asio::ip::tcp;
using Resolver = asio::ip::basic_resolver<tcp, Executor>;

Error describe(ErrorCode error) {
  return {"closed", error == asio::error::eof ? "closed by the other end" : error.message()};
}

auto reporting_to(Callback<Result<size_t>> done) {
  return [done = std::move(done)](ErrorCode error, size_t size) mutable {
    done(error ? Result<size_t>(fail(describe(error))) : size);
  };
}

void tune(TcpSocket& socket) {
  ErrorCode ignored;  // A broken socket fails its first read.
  socket.set_option(tcp::no_delay(true), ignored);
  ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  // Otherwise Linux repeats what a vanished peer does not acknowledge for a quarter of an hour.
  // It also ends a reader that has paused, so it is no shorter than any server's `idle_limit`.
  constexpr unsigned kUnacknowledgedMs = 90'000;
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kUnacknowledgedMs,
               sizeof kUnacknowledgedMs);
}

}  // namespace

struct Socket::State {
  explicit State(EventLoop& loop) : loop(loop), socket(loop.reactor().context) {}
  ~State() { leave_line(); }

  void leave_line() {
    if (line) line->remove(socket.native_handle());
  }

  void connect(std::vector<tcp::endpoint> endpoints, Callback<Result<>> done) {
    dial = Dial::begin(socket.get_executor(), std::move(endpoints),
                       [this, done = std::move(done)](ErrorCode error, TcpSocket made) mutable {
                         if (error) return done(fail(describe(error)));
                         socket = std::move(made);
                         tune(socket);
                         if (line) line->add(socket.native_handle());
                         done({});
                       });
  }

  // It polls, since the lookup's thread may outlive this loop and so cannot post to it.
  void connect(NameLookup lookup, uint16_t port, Duration pause, Callback<Result<>> done) {
    constexpr Duration kLongestPause = std::chrono::milliseconds(20);
    AsioTimer& timer = lookup_timer.emplace(socket.get_executor(), pause);
    timer.async_wait([=, this, done = std::move(done)](ErrorCode) mutable {
      if (closed) return done(fail(describe(asio::error::operation_aborted)));
      const auto answer = lookup.answer();
      if (!answer)
        return connect(lookup, port, std::min(2 * pause, kLongestPause), std::move(done));
      if (!*answer) return done(fail(answer->error()));
      std::vector<tcp::endpoint> endpoints;
      for (const asio::ip::address& address : **answer) endpoints.emplace_back(address, port);
      connect(std::move(endpoints), std::move(done));
    });
  }

  void prepare_to_write() {
    if (socket.is_open()) congestion.review(socket.native_handle(), loop.now());
  }

  bool is_slowed() const { return line && line->is_limited(); }

  EventLoop& loop;
  TcpSocket socket;
  std::shared_ptr<Line> line;
  std::optional<AsioTimer> lookup_timer;
  std::weak_ptr<Dial> dial;
  CongestionChoice congestion;
  uint32_t bytes_per_s = 0;
  bool closed = false;
};

Socket::Socket(EventLoop& loop) : state_(std::make_unique<State>(loop)) {}

Socket& Socket::operator=(Socket&&) noexcept = default;

Socket::~Socket() = default;

void Socket::adopt(Descriptor descriptor) {
  ErrorCode error;
  // Asio uses the protocol only to open sockets, so this serves IPv6 as well.
  state_->socket.assign(tcp::v4(), descriptor.get(), error);
  if (!error) descriptor.release();
  tune(state_->socket);
}

void Socket::put_on(std::shared_ptr<Line> line) { state_->line = std::move(line); }

void Socket::connect(const Address& address, Callback<Result<>> done) {
  ErrorCode not_numeric;
  const auto numeric = asio::ip::make_address(address.host, not_numeric);
  if (!not_numeric) {
    return state_->connect({tcp::endpoint(numeric, address.port)}, std::move(done));
  }
  constexpr Duration kFirstPause = std::chrono::microseconds(250);
  state_->connect(NameLookup(address.host), address.port, kFirstPause, std::move(done));
}

void Socket::read_some(std::span<uint8_t> into, Callback<Result<size_t>> done) {
  if (state_->is_slowed()) {
    done = [&state = *state_, done = std::move(done)](Result<size_t> size) mutable {
      const Instant now = state.loop.now();
      state.loop.after(state.line->arrival_of(size.value_or(0), now) - now,
                       std::bind_front(std::move(done), size));
    };
  }
  state_->socket.async_read_some(asio::buffer(into.data(), into.size()),
                                 reporting_to(std::move(done)));
}

void Socket::write_some(ByteView bytes, Callback<Result<size_t>> done) {
  state_->prepare_to_write();
  state_->socket.async_write_some(asio::buffer(bytes.data(), bytes.size()),
                                  reporting_to(std::move(done)));
}

size_t Socket::read_now(std::span<uint8_t> into) {
  if (state_->is_slowed()) return 0;
  return std::max<ssize_t>(
      0, ::recv(state_->socket.native_handle(), into.data(), into.size(), MSG_DONTWAIT));
}

size_t Socket::write_now(ByteView bytes) {
  state_->prepare_to_write();
  return std::max<ssize_t>(0, ::send(state_->socket.native_handle(), bytes.data(), bytes.size(),
                                     MSG_DONTWAIT | MSG_NOSIGNAL));
}

void Socket::limit_rate(uint32_t bytes_per_s) {
  if (std::exchange(state_->bytes_per_s, bytes_per_s) == bytes_per_s) return;
  const uint32_t rate = bytes_per_s == 0 ? UINT32_MAX : bytes_per_s;
  ::setsockopt(state_->socket.native_handle(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
}

uint64_t Socket::moved_bytes() const {
  return state_->socket.is_open() ? bytes_moved_on(state_->socket.native_handle()) : 0;
}

Duration Socket::least_round_trip() const {
  TcpSocket& socket = state_->socket;
  return Duration(socket.is_open() ? tcp_info_of(socket.native_handle()).min_rtt_us : 0);
}

Duration Socket::usual_round_trip() const {
  TcpSocket& socket = state_->socket;
  return Duration(socket.is_open() ? tcp_info_of(socket.native_handle()).first.tcpi_rtt : 0);
}

SendRoom Socket::send_room() const {
  if (!state_->socket.is_open()) return {};
  const TcpInfo info = tcp_info_of(state_->socket.native_handle());
  const tcp_info& tcp = info.first;
  // Linux takes an idle connection back to its first window, but only as it next sends.
  constexpr uint32_t kFirstWindow = 10;
  const bool was_idle = tcp.tcpi_unacked == 0 && tcp.tcpi_last_data_sent > tcp.tcpi_rto / 1000;
  SendRoom room{was_idle ? std::min(tcp.tcpi_snd_cwnd, kFirstWindow) : tcp.tcpi_snd_cwnd,
                std::max(tcp.tcpi_snd_mss, 1U)};
  constexpr uint32_t kQueueOfFullLinkUs = 20'000;
  room.is_link_full =
      state_->congestion.is_lossy() && tcp.tcpi_rtt > info.min_rtt_us + kQueueOfFullLinkUs;
  if (info.peers_window_bytes > 0)
    room.packets = std::min<int64_t>(room.packets, info.peers_window_bytes / room.packet_bytes);
  room.packets -= tcp.tcpi_unacked + room.packets_for(info.notsent_bytes);
  // What is not acknowledged stays in the send buffer, where it takes up to twice its size.
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  if (::getsockopt(state_->socket.native_handle(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size) ==
      0) {
    const int64_t free = int64_t{memory[SK_MEMINFO_SNDBUF]} - memory[SK_MEMINFO_WMEM_QUEUED];
    room.packets = std::min(room.packets, free / 2 / room.packet_bytes);
  }
  return room;
}

void Socket::set_send_buffer(int bytes) {
  ::setsockopt(state_->socket.native_handle(), SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes);
}

void Socket::end_sending() {
  ErrorCode ignored;
  state_->socket.shutdown(asio::socket_base::shutdown_send, ignored);
}

void Socket::close() {
  ErrorCode ignored;
  state_->closed = true;
  if (state_->lookup_timer) state_->lookup_timer->cancel();
  if (const auto dial = state_->dial.lock()) dial->cancel();
  state_->leave_line();
  state_->socket.close(ignored);
}

Descriptor Socket::release() {
  ErrorCode ignored;
  return Descriptor(state_->socket.release(ignored));
}

EventLoop& Socket::loop() const { return state_->loop; }

std::string Socket::remote_host() const {
  ErrorCode ignored;
  return state_->socket.remote_endpoint(ignored).address().to_string();
}

std::string network_of(const Descriptor& socket) {
  tcp::endpoint peer;
  auto size = static_cast<socklen_t>(peer.capacity());
  if (::getpeername(socket.get(), peer.data(), &size) != 0) return {};
  if (peer.address().is_v4()) return peer.address().to_string();
  const asio::ip::address_v6 address = peer.address().to_v6();
  const auto bytes = address.to_bytes();
  constexpr size_t kPrefixBytes = 8;
  return {bytes.begin(), address.is_v4_mapped() ? bytes.end() : bytes.begin() + kPrefixBytes};
}

struct Listener::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, Callback<Descriptor> on_accept)
      : loop(loop), acceptor(loop.reactor().context), on_accept(std::move(on_accept)) {}

  ErrorCode listen(const Address& address) {
    ErrorCode error;
    const auto found = Resolver(acceptor.get_executor())
                           .resolve(prefer_ipv4(address).host, std::to_string(address.port),
                                    Resolver::passive | Resolver::numeric_service, error);
    if (error) return error;
    const tcp::endpoint endpoint = *found.begin();
    acceptor.open(endpoint.protocol(), error);
    if (!error) ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    if (!error) acceptor.set_option(asio::socket_base::reuse_address(true), error);
    if (!error) acceptor.bind(endpoint, error);
    if (!error) acceptor.listen(asio::socket_base::max_listen_connections, error);
    return error;
  }

  void accept_next() {
    if (!acceptor.is_open()) return;
    acceptor.async_accept([self = shared_from_this()](ErrorCode error, auto socket) {
      if (!self->acceptor.is_open()) return;
      // Such as having no file left to open, which trying again at once would not cure.
      constexpr std::chrono::milliseconds kPause(50);
      if (error) return self->loop.after(kPause, [self] { self->accept_next(); });
      self->on_accept(Descriptor(socket.release()));
      self->accept_next();
    });
  }

  EventLoop& loop;
  asio::basic_socket_acceptor<tcp, Executor> acceptor;
  Callback<Descriptor> on_accept;
};

Result<Listener> Listener::open(EventLoop& loop, const Address& address,
                                Callback<Descriptor> on_accept) {
  auto state = std::make_shared<State>(loop, std::move(on_accept));
  if (const ErrorCode error = state->listen(address)) {
    return fail("cannot_listen",
                fmt::format("cannot listen on {}: {}", to_string(address), error.message()));
  }
  state->accept_next();
  return Listener(std::move(state));
}

Listener::~Listener() {
  ErrorCode ignored;
  if (state_) state_->acceptor.close(ignored);
}

uint16_t Listener::port() const { return state_->acceptor.local_endpoint().port(); }

}  // namespace pledger::net
