#include "net/detail/dial.h"

namespace pledger::net {
namespace {

constexpr Duration kBetweenTries = std::chrono::milliseconds(250);

}  // namespace

std::shared_ptr<Dial> Dial::begin(const Executor& executor,
                                  std::vector<asio::ip::tcp::endpoint> endpoints, Done done) {
  auto dial = std::make_shared<Dial>(executor, std::move(endpoints), std::move(done));
  dial->try_next();
  return dial;
}

void Dial::cancel() {
  is_cancelled_ = true;
  timer_.cancel();
  ErrorCode ignored;
  for (TcpSocket& socket : tries_) socket.close(ignored);
}

void Dial::try_next() {
  if (is_cancelled_ || tries_.size() == endpoints_.size()) return;
  const asio::ip::tcp::endpoint& endpoint = endpoints_[tries_.size()];
  TcpSocket& socket = tries_.emplace_back(timer_.get_executor());
  socket.async_connect(endpoint, [self = shared_from_this(), &socket](ErrorCode error) {
    self->on_outcome(socket, error);
  });
  if (tries_.size() == endpoints_.size()) return;
  timer_.expires_after(kBetweenTries);
  timer_.async_wait([self = shared_from_this()](ErrorCode error) {
    if (!error) self->try_next();
  });
}

void Dial::on_outcome(TcpSocket& socket, ErrorCode error) {
  if (!done_) return;
  if (is_cancelled_) error = asio::error::operation_aborted;
  if (error && !is_cancelled_ && ++failures_ < endpoints_.size()) return try_next();
  TcpSocket last = std::move(socket);
  cancel();
  std::exchange(done_, nullptr)(error, std::move(last));
}

}  // namespace pledger::net
