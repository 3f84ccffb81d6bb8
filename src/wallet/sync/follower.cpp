#include "wallet/sync/follower.h"

#include <algorithm>

#include "base/check.h"
#include "wallet/sync/bookmark.h"
#include "wallet/sync/detail_need.h"
#include "wallet/sync/feed.h"
#include "wallet/sync/seal_scanner.h"
#include "wallet/sync/sparse_tree.h"

namespace pledger::wallet {
namespace {

std::vector<Finding> findings_in(const SealScanner::Sifted& sifted) {
  const SealView& seal = *sifted.seal;
  const auto& details = sifted.detail ? sifted.detail->rows : seal.details;
  std::vector<Finding> findings;
  for (const notes::Match& match : *sifted.matches) {
    findings.push_back({.position = seal.tree.first() + match.row,
                        .sender = match.sender,
                        .scan = &seal.rows[match.row],
                        .detail = details.empty() ? nullptr : &details[match.row]});
  }
  return findings;
}

class FeedFollower final : public Follower {
 public:
  FeedFollower(const FollowerPorts& ports, const notes::ViewingKey& key,
               std::vector<Listener*> listeners)
      : loop_(ports.loop),
        client_(ports.client),
        store_(ports.store),
        address_(notes::address_of(key)),
        listeners_(std::move(listeners)),
        source_(ports.source ? ports.source
                             : std::make_shared<Feed>(ports.loop, ports.workers, ports.transport,
                                                      ports.client, ports.check_acts)),
        bookmark_(ports.store),
        tree_(ports.store),
        scanner_(ports.loop, ports.workers, ports.transport, key, ports.hides_member,
                 [this] { read_ready_seals(); }) {}

  Result<> start(const ledger::LedgerId& ledger) {
    const auto head = bookmark_.load(ledger);
    PLEDGER_TRY(head);
    PLEDGER_TRY(tree_.load());
    head_ = *head;
    details_ = source_->details_at_start();
    if (bookmark_.has_met_other_copy()) details_.on_other_copy();
    scanner_.read_details_to(details_.last());
    source_->start(head_,
                   lifetime_.guard([this](const Result<SharedSeal>& seal) { receive(seal); }));
    return {};
  }

  const SharedSeal& head() const override { return head_; }
  bool has_applied_head() const override { return is_at_cursor() && !is_telling_findings_; }
  const notes::Member* self() const override { return head_ ? member_in(*head_) : nullptr; }

  void keep(ledger::Position position) override {
    PLEDGER_CHECK(is_telling_findings_ && position >= head_->tree.first() && position < reached());
    tree_.keep(position, head_->tree);
  }
  void forget(ledger::Position position) override { tree_.forget(position); }
  ledger::TreePath path(ledger::Position position) const override {
    PLEDGER_CHECK(is_at_cursor());
    return tree_.path(position, head_->tree);
  }

  void when_reached(ledger::Position end, Task task) override {
    waiters_.emplace(end, std::move(task));
    wake_waiters();
  }

  void catch_up(Task task) override {
    client_.confirm(
        lifetime_.guard([this, task = std::move(task)](const protocol::Reply& reply) mutable {
          confirmed_ = std::max(confirmed_, reply.receipt.position);
          details_.on_confirmed(reply.seal);
          scanner_.read_details_to(details_.last());
          when_reached(reply.receipt.position, [this, task = std::move(task)]() mutable {
            // Such a source has no schedule. This spares the next start a search of old seals.
            if (!source_->can_resume()) save_waypoint();
            task();
          });
        }));
  }

  Progress progress() const override {
    return {reached(), confirmed_, details_.last() > head_number()};
  }
  const std::optional<Error>& failure() const override { return failure_; }

 private:
  ledger::Position reached() const { return head_ ? head_->header.end : 0; }
  ledger::SealNumber head_number() const { return head_ ? head_->header.number : 0; }
  bool is_at_cursor() const { return head_ && head_number() == bookmark_.cursor().number; }
  bool is_applied(const SealView& seal) const {
    return seal.header.number <= bookmark_.cursor().number;
  }
  const notes::Member* member_in(const SealView& seal) const {
    return seal.registry().find(address_);
  }

  void receive(const Result<SharedSeal>& seal) {
    if (!seal) {
      failure_ = seal.error();
      return;
    }
    const ledger::SealNumber number = (*seal)->header.number;
    if (number == bookmark_.cursor().number && (*seal)->header != bookmark_.cursor()) {
      failure_ = contradiction(number);
      return;
    }
    // Those that were applied before a restart are fetched, checked and searched like the rest, or
    // the requests for them would show where the cursor is.
    if (number > bookmark_.waypoint().number) return scanner_.push(*seal);
    // The feed began before the waypoint.
    if (number == bookmark_.waypoint().number) head_ = *seal;
    source_->acknowledge(**seal);
    wake_waiters();
  }

  void read_ready_seals() {
    while (const SealScanner::Sifted* sifted = failure_ ? nullptr : scanner_.front()) {
      if (is_applied(*sifted->seal)) {
        pass(sifted->seal);
      } else if (const auto findings = findings_in(*sifted);
                 needs_details(*sifted->seal, findings)) {
        details_.on_other_copy();
        bookmark_.note_other_copy();
        scanner_.read_details_to(details_.last());
        continue;
      } else {
        apply(sifted->seal, findings);
      }
      source_->acknowledge(*sifted->seal);
      scanner_.pop();
    }
    wake_waiters();
  }

  // Whether one is a transaction under the member's key that this wallet did not make.
  bool needs_details(const SealView& seal, std::span<const Finding> findings) const {
    return std::ranges::any_of(findings, [&](const Finding& finding) {
      return finding.detail == nullptr && finding.sender == member_in(seal)->id &&
             std::ranges::none_of(listeners_, [&](const Listener* listener) {
               return listener->made(*finding.scan);
             });
    });
  }

  void pass(const SharedSeal& seal) {
    head_ = seal;
    bookmark_.advance(*seal);
    if (is_waypoint(*seal)) save_waypoint();
  }

  void apply(const SharedSeal& seal, std::span<const Finding> findings) {
    PLEDGER_CHECK(seal->tree.first() == bookmark_.cursor().end);
    head_ = seal;
    tree_.advance(seal->tree);
    bookmark_.advance(*seal);
    is_telling_findings_ = !findings.empty();
    for (Listener* listener : listeners_) listener->on_seal(*seal, findings);
    is_telling_findings_ = false;
    if (is_waypoint(*seal)) return save_waypoint();
    if (!findings.empty()) save();
  }

  bool is_waypoint(const SealView& seal) const {
    return source_->can_resume() && bookmark_.is_due(seal);
  }

  void save_waypoint() {
    bookmark_.set_waypoint(*head_, source_->can_resume());
    save();
    // Left to linger, it would reach the disk sooner in a wallet that has other things to write,
    // and a crash would show which kind this is.
    store_.when_durable([] {});
  }

  void save() {
    tree_.save();
    bookmark_.save();
  }

  void wake_waiters() {
    while (is_at_cursor() && !waiters_.empty() && waiters_.begin()->first <= reached()) {
      loop_.post(lifetime_.guard(std::move(waiters_.extract(waiters_.begin()).mapped())));
    }
  }

  Loop& loop_;
  Client& client_;
  Store& store_;
  const notes::Address address_;
  const std::vector<Listener*> listeners_;
  Lifetime lifetime_;
  std::shared_ptr<SealSource> source_;
  Bookmark bookmark_;
  SparseTree tree_;
  DetailNeed details_;
  SealScanner scanner_;
  SharedSeal head_;
  ledger::Position confirmed_ = 0;
  std::multimap<ledger::Position, Task> waiters_;
  bool is_telling_findings_ = false;
  std::optional<Error> failure_;
};

}  // namespace

Result<std::unique_ptr<Follower>> Follower::open(const FollowerPorts& ports,
                                                 const ledger::LedgerId& ledger,
                                                 const notes::ViewingKey& key,
                                                 std::vector<Listener*> listeners) {
  auto follower = std::make_unique<FeedFollower>(ports, key, std::move(listeners));
  PLEDGER_TRY(follower->start(ledger));
  return follower;
}

}  // namespace pledger::wallet
