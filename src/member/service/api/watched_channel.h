#pragma once

#include "service/api/call.h"

namespace pledger::service {

// Shows a reply that is not a stream to `look`, which may change it and is then dropped.
class WatchedChannel final : public Channel {
 public:
  WatchedChannel(std::unique_ptr<Channel> channel, Callback<net::HttpReply&> look,
                 std::shared_ptr<void> kept = nullptr)
      : channel_(std::move(channel)), look_(std::move(look)), kept_(std::move(kept)) {}

  void send(net::HttpReply reply) override {
    std::exchange(look_, nullptr)(reply);
    channel_->send(std::move(reply));
  }
  void begin_stream(net::Headers headers) override { channel_->begin_stream(std::move(headers)); }
  void write(net::SharedBytes chunk) override { channel_->write(std::move(chunk)); }
  void end_stream(bool is_whole) override { channel_->end_stream(is_whole); }
  bool is_open() const override { return channel_->is_open(); }
  void expect_reply_to_own_entry() override { channel_->expect_reply_to_own_entry(); }

 private:
  std::unique_ptr<Channel> channel_;
  Callback<net::HttpReply&> look_;
  std::shared_ptr<void> kept_;
};

}  // namespace pledger::service
