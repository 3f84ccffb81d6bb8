#include "service/api/unless_restored.h"

namespace pledger::service {
namespace {

class UnlessRestored final : public Channel {
 public:
  UnlessRestored(std::unique_ptr<Channel> channel,
                 std::shared_ptr<const Restore::Credentials> credentials)
      : channel_(std::move(channel)), credentials_(std::move(credentials)) {}

  void send(net::HttpReply reply) override {
    credentials_->have_ended ? refuse() : channel_->send(std::move(reply));
  }
  void begin_stream(net::Headers headers) override {
    credentials_->have_ended ? refuse() : channel_->begin_stream(std::move(headers));
  }
  void write(net::SharedBytes chunk) override {
    credentials_->have_ended ? end_stream(/*is_whole=*/false) : channel_->write(std::move(chunk));
  }
  void end_stream(bool is_whole) override {
    if (!has_ended_.exchange(true)) channel_->end_stream(is_whole);
  }
  bool is_open() const override { return !has_ended_ && channel_->is_open(); }

 private:
  void refuse() {
    has_ended_ = true;
    channel_->send(guarded(error_reply(
        {"catching_up", "the wallet has just found that it was restored: send the call again"})));
  }

  const std::unique_ptr<Channel> channel_;
  const std::shared_ptr<const Restore::Credentials> credentials_;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace

std::unique_ptr<Channel> unless_restored(std::unique_ptr<Channel> channel, const Restore& restore) {
  return std::make_unique<UnlessRestored>(std::move(channel), restore.credentials());
}

}  // namespace pledger::service
