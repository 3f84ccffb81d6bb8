#include "service/api/disk_watch.h"

namespace pledger::service {
namespace {

constexpr Duration kBetweenDiskChecks = std::chrono::milliseconds(50);

Error unknown_outcome(const Error& failure) {
  return {"no_answer", "the wallet cannot write to its disk (" + failure.message +
                           "), so the call may or may not take effect: send it again"};
}

class UnlessDamaged final : public Channel {
 public:
  UnlessDamaged(std::unique_ptr<Channel> channel, std::shared_ptr<const wallet::Storage> storage,
                bool may_change_something)
      : channel_(std::move(channel)),
        storage_(std::move(storage)),
        may_change_something_(may_change_something) {}

  // A reply that the caller is unknown, or that the wallet failed, says nothing of the store's
  // rows.
  void send(net::HttpReply reply) override {
    const std::optional<Error> damage = storage_->damage();
    if (damage && reply.status != 401 && reply.status < 500) {
      reply = guarded(error_reply(may_change_something_ ? unknown_outcome(*damage) : *damage));
    }
    channel_->send(std::move(reply));
  }
  void begin_stream(net::Headers headers) override { channel_->begin_stream(std::move(headers)); }
  void write(net::SharedBytes chunk) override {
    storage_->damage() ? end_stream(/*is_whole=*/false) : channel_->write(std::move(chunk));
  }
  void end_stream(bool is_whole) override {
    if (!has_ended_.exchange(true)) channel_->end_stream(is_whole && !storage_->damage());
  }
  bool is_open() const override { return !has_ended_ && channel_->is_open(); }
  void expect_reply_to_own_entry() override { channel_->expect_reply_to_own_entry(); }

 private:
  const std::unique_ptr<Channel> channel_;
  const std::shared_ptr<const wallet::Storage> storage_;
  const bool may_change_something_;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace

std::unique_ptr<Channel> unless_damaged(std::unique_ptr<Channel> channel,
                                        const wallet::Store& store, bool may_change_something) {
  return std::make_unique<UnlessDamaged>(std::move(channel), store.storage(), may_change_something);
}

// A call that was saved gets its own answer when its wait ends, so that must come first.
void DiskWatch::watch(const Call::Ptr& call, Duration patience) {
  watched_.push_back({call, loop_.now() + patience + kBetweenDiskChecks});
  alarm_.ring_by(loop_.now() + kBetweenDiskChecks);
}

void DiskWatch::look() {
  const std::optional<Error> failure = store_.failure();
  std::erase_if(watched_, [&, now = loop_.now()](const Watched& watched) {
    const Call::Ptr call = watched.call.lock();
    if (call && failure && watched.due <= now) {
      call->send_error(call->request.method == "GET" ? *failure : unknown_outcome(*failure));
    }
    return !call || call->is_answered();
  });
  if (!watched_.empty()) alarm_.ring_by(loop_.now() + kBetweenDiskChecks);
}

}  // namespace pledger::service
