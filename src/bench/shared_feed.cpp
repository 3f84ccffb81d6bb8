#include "bench/shared_feed.h"

#include "consortium/act_check.h"

namespace pledger::bench {
namespace {

using wallet::SharedSeal;

class Subscription final : public wallet::SealSource {
 public:
  Subscription(SealFanout& fanout, Loop& loop) : fanout_(fanout), loop_(loop) {}
  ~Subscription() override {
    if (id_) fanout_.unsubscribe(*id_);
  }

  void start(const SharedSeal&, Receiver receiver) override {
    id_ = fanout_.subscribe(loop_, std::move(receiver));
  }
  void acknowledge(const wallet::SealView& seal) override { fanout_.acknowledge(*id_, seal); }
  // Thousands of wallets would each store the same fields, and fetch the same files.
  bool can_resume() const override { return false; }

 private:
  SealFanout& fanout_;
  Loop& loop_;
  std::optional<SealFanout::Id> id_;
};

}  // namespace

SharedFeed::SharedFeed(Loop& loop, Workers& workers, wallet::Transport& transport,
                       wallet::Client& client, KnownFiller filler)
    : loop_(loop),
      workers_(workers),
      transport_(transport),
      client_(client),
      filler_(std::move(filler)),
      fanout_(loop, lifetime_.guard([this] { acknowledge_if_room(); })) {}

std::unique_ptr<wallet::SealSource> SharedFeed::subscribe(Loop& loop) {
  return std::make_unique<Subscription>(fanout_, loop);
}

void SharedFeed::start() {
  is_running_ = true;
  if (filler_.last == 1) return follow_after(nullptr);
  source_ =
      std::make_unique<wallet::Feed>(loop_, workers_, transport_, client_, consortium::check_acts);
  source_->start(nullptr, [this](const Result<SharedSeal>& genesis) { on_genesis(genesis); });
}

void SharedFeed::on_genesis(const Result<SharedSeal>& genesis) {
  publish(genesis);
  if (!genesis) return;
  unacknowledged_.clear();
  source_ = std::make_unique<FillerReplay>(loop_, workers_, transport_, client_, filler_);
  source_->start(*genesis, [this](const Result<SharedSeal>& seal) {
    publish(seal);
    if (seal && (*seal)->header.number == filler_.last) follow_after(*seal);
  });
}

void SharedFeed::follow_after(const SharedSeal& seal) {
  unacknowledged_.clear();
  source_ =
      std::make_unique<wallet::Feed>(loop_, workers_, transport_, client_, consortium::check_acts);
  source_->start(seal, [this](const Result<SharedSeal>& next) { publish(next); });
}

void SharedFeed::publish(const Result<SharedSeal>& seal) {
  fanout_.publish(seal);
  is_running_ = seal.has_value();
  if (seal) unacknowledged_.push_back(*seal);
  acknowledge_if_room();
}

void SharedFeed::acknowledge_if_room() {
  if (fanout_.is_full()) return;
  for (const SharedSeal& seal : std::exchange(unacknowledged_, {})) source_->acknowledge(*seal);
}

}  // namespace pledger::bench
