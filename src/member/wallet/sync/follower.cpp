#include "wallet/sync/follower.h"

#include <spdlog/spdlog.h>

#include "ledger/system_fields.h"
#include "wallet/sync/chain.h"
#include "wallet/sync/dry_run.h"
#include "wallet/sync/saved_updates.h"
#include "wallet/sync/scan_source.h"

namespace pledger::wallet {
namespace {

class FeedFollower final : public Follower {
 public:
  FeedFollower(const FollowerPorts& ports, const notes::ViewingKey& key,
               std::vector<Listener*> listeners)
      : ports_(ports),
        keyring_(ports.store, key),
        applier_(ports_, keyring_, std::move(listeners)) {}

  Result<> start(const ledger::LedgerId& ledger) {
    PLEDGER_TRY(keyring_.load());
    PLEDGER_TRY(applier_.load(ledger));
    if (is_certified())
      ports_.client.validators().note_governors(ledger::governors_hash(head()->fields));
    PLEDGER_TRY(updates_.load(ports_.client, head() != nullptr));
    const SourceParts parts{ports_,           keyring_, applier_,
                            first_confirmed_, failure_, [this] { on_contradicted(); }};
    source_ = ports_.source ? ports_.source(parts) : scan_source(parts);
    source_->start();
    ports_.client.observe_validators(lifetime_.guard([this](const ledger::ValidatorSet& set) {
      updates_.save(set);
      if (std::exchange(epoch_, set.epoch()) < set.epoch()) on_recovery();
    }));
    return {};
  }

  const SharedSeal& head() const override { return applier_.head(); }
  bool is_certified() const override { return applier_.is_certified(); }
  bool was_level() const override { return applier_.bookmark().is_certified(); }
  bool has_applied_head() const override { return applier_.has_applied_head(); }
  const notes::Member* self() const override { return applier_.self(); }
  Result<> check_key() const override { return keyring_.check(self()); }

  const SharedSeal& tip() const override { return applier_.tip(); }
  bool may_name_tip() const override { return source_->may_name_tip(); }
  void need_mail_before(ledger::Position end) override { source_->need_mail_before(end); }
  void on_placed(const FoundRow& row) override { source_->on_placed(row); }
  std::map<notes::MemberId, size_t> waiting_rows_by_sender() const override {
    return source_->waiting_rows_by_sender();
  }
  std::optional<CutsByBank> unread_cuts() const override { return source_->unread_cuts(); }
  std::optional<ledger::Position> position_ahead(const ledger::TreeHash& leaf) const override {
    return applier_.position_ahead(leaf);
  }

  void keep(ledger::Position position) override { applier_.keep(position); }
  void forget(ledger::Position position) override { applier_.forget(position); }
  ledger::TreePath path(ledger::Position position) const override {
    return applier_.path(position);
  }

  void when_reached(ledger::Position end, Task task) override {
    applier_.when_reached(end, std::move(task));
  }

  void catch_up(Task task) override {
    const auto once = std::make_shared<std::optional<Task>>(std::move(task));
    const auto said = std::make_shared<std::optional<ledger::Position>>();
    const auto on_word = [this, once, said](const protocol::Reply& reply) {
      const std::optional<ledger::Position> refuted = std::exchange(*said, reply.receipt.position);
      confirmed_ = confirmed_ == refuted ? **said : std::max(confirmed_, **said);
      if (!first_confirmed_ || first_confirmed_->receipt.position == refuted) {
        first_confirmed_ = reply;
        source_->on_first_confirmed();
      }
      when_reached(**said, [this, once] {
        if (!*once) return;
        source_->on_caught_up();
        (*std::exchange(*once, std::nullopt))();
      });
    };
    const auto has_seen = [this](ledger::Position end) {
      return tip() && tip()->header.end >= end;
    };
    ports_.client.confirm_to_await(lifetime_, has_seen, on_word);
  }

  void stop() override {
    pause();
    if (head() && !has_forgotten_) applier_.save();
  }
  void go_on() override {
    applier_.set_stopped(false);
    source_->start();
  }
  void when_all_is_readable(Task task) override {
    dry_run_.emplace(ports_, keyring_.first_address(), epoch_, std::move(task));
  }
  std::optional<ledger::SealHeader> last_seal_to_start_from() const override {
    return was_level() ? std::optional(applier_.bookmark().cursor()) : std::nullopt;
  }
  Result<> forget_all() override {
    has_forgotten_ = true;
    return applier_.forget_all();
  }

  Progress progress() const override {
    Progress progress{.reached = applier_.reached(),
                      .confirmed = confirmed_,
                      .fetched = applier_.reached(),
                      .seal = applier_.bookmark().cursor().number};
    source_->add_to(progress);
    return progress;
  }
  const std::optional<Error>& failure() const override { return failure_; }

 private:
  void pause() {
    applier_.set_stopped(true);
    source_->stop();
  }

  void on_recovery() {
    pause();
    ports_.loop.post(
        lifetime_.guard([this] { ports_.on_recovery ? ports_.on_recovery() : go_on(); }));
  }

  // The seals that a recovery keeps may be rivals of those that the old validators certified.
  void on_contradicted() {
    if (ports_.on_recovery && head() && ledger::epoch_start_of(head()->fields).epoch < epoch_)
      return on_recovery();
    failure_.value().message +=
        ", and no recovery explains that. Audit the validators, and then restore this wallet from "
        "its seed";
    spdlog::error("{}", failure_->message);
  }

  const FollowerPorts ports_;
  Keyring keyring_;
  Applier applier_;
  SavedUpdates updates_{ports_.store};
  ledger::Epoch epoch_ = ports_.epoch;
  std::optional<protocol::Reply> first_confirmed_;
  ledger::Position confirmed_ = 0;
  std::optional<Error> failure_;
  std::unique_ptr<SealSource> source_;
  std::optional<DryRun> dry_run_;
  bool has_forgotten_ = false;
  Lifetime lifetime_;
};

}  // namespace

bool is_contradiction(const Error& failure) { return failure.code == contradiction({}).code; }

Result<std::unique_ptr<Follower>> Follower::open(const FollowerPorts& ports,
                                                 const ledger::LedgerId& ledger,
                                                 const notes::ViewingKey& key,
                                                 std::vector<Listener*> listeners) {
  auto follower = std::make_unique<FeedFollower>(ports, key, std::move(listeners));
  PLEDGER_TRY(follower->start(ledger));
  return follower;
}

}  // namespace pledger::wallet
