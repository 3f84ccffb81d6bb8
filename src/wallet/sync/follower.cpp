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

// Filler that a shared feed made has no link to the seal before, so only its root is comparable.
bool is_same_seal(const ledger::SealHeader& one, const ledger::SealHeader& other) {
  const bool is_made = one.previous == ledger::SealHash{} || other.previous == ledger::SealHash{};
  return is_made ? one.root == other.root : one == other;
}

class FeedFollower final : public Follower {
 public:
  FeedFollower(const FollowerPorts& ports, const ledger::LedgerId& ledger,
               const notes::ViewingKey& key, std::vector<Listener*> listeners)
      : loop_(ports.loop),
        client_(ports.client),
        address_(notes::address_of(key)),
        listeners_(std::move(listeners)),
        own_feed_(ports.shared_feed != nullptr
                      ? nullptr
                      : std::make_unique<Feed>(ports.loop, ports.workers, ports.transport,
                                               ports.client, ledger)),
        audience_((own_feed_ ? *own_feed_ : *ports.shared_feed).audience()),
        bookmark_(ports.store, own_feed_ ? Bookmark::Fields::keep : Bookmark::Fields::leave_out),
        tree_(ports.store),
        scanner_(ports.loop, ports.workers, ports.transport, key, [this] { read_ready_seals(); }),
        subscription_(audience_.subscribe(
            loop_, lifetime_.guard([this](const Result<SharedSeal>& seal) { receive(seal); }))) {}

  ~FeedFollower() override { audience_.unsubscribe(subscription_); }

  Result<> start(const ledger::LedgerId& ledger) {
    const auto head = bookmark_.load(ledger);
    PLEDGER_TRY(head);
    PLEDGER_TRY(tree_.load());
    head_ = *head;
    using enum DetailNeed::Stage;
    details_ = DetailNeed(bookmark_.has_met_other_copy() ? always : own_feed_ ? starting : waiting);
    scanner_.read_details_to(details_.last());
    if (own_feed_) loop_.post(lifetime_.guard([this] { own_feed_->start(head_); }));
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
          when_reached(reply.receipt.position, std::move(task));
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
    return seal.pool->registry().find(address_);
  }

  void receive(const Result<SharedSeal>& seal) {
    if (!seal) {
      failure_ = seal.error();
      return;
    }
    const ledger::SealNumber number = (*seal)->header.number;
    if (number == bookmark_.cursor().number && !is_same_seal((*seal)->header, bookmark_.cursor())) {
      failure_ = contradiction(number);
      return;
    }
    // Those that were applied before a restart are fetched, checked and searched like the rest, or
    // the requests for them would show where the cursor is.
    if (number > bookmark_.waypoint().number) return scanner_.push(*seal);
    // The feed began before the waypoint.
    if (number == bookmark_.waypoint().number) head_ = *seal;
    audience_.acknowledge(subscription_, **seal);
    wake_waiters();
  }

  void read_ready_seals() {
    while (const SealScanner::Sifted* sifted = failure_ ? nullptr : scanner_.front()) {
      if (is_applied(*sifted->seal)) {
        pass(sifted->seal);
      } else if (const auto findings = findings_in(*sifted);
                 needs_details(*sifted->seal, findings)) {
        details_.on_other_copy(sifted->seal->header.number);
        if (details_.is_for_good()) bookmark_.note_other_copy();
        scanner_.read_details_to(details_.last());
        continue;
      } else {
        apply(sifted->seal, findings);
      }
      audience_.acknowledge(subscription_, *sifted->seal);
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
    if (bookmark_.advance(*seal)) bookmark_.save();
  }

  void apply(const SharedSeal& seal, std::span<const Finding> findings) {
    PLEDGER_CHECK(seal->tree.first() == bookmark_.cursor().end);
    head_ = seal;
    tree_.advance(seal->tree);
    const bool is_waypoint = bookmark_.advance(*seal);
    is_telling_findings_ = !findings.empty();
    for (Listener* listener : listeners_) listener->on_seal(*seal, findings);
    is_telling_findings_ = false;
    if (findings.empty() && !is_waypoint) return;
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
  const notes::Address address_;
  const std::vector<Listener*> listeners_;
  Lifetime lifetime_;
  std::unique_ptr<Feed> own_feed_;
  Audience& audience_;
  Bookmark bookmark_;
  SparseTree tree_;
  DetailNeed details_;
  SealScanner scanner_;
  Audience::Id subscription_;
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
  auto follower = std::make_unique<FeedFollower>(ports, ledger, key, std::move(listeners));
  PLEDGER_TRY(follower->start(ledger));
  return follower;
}

}  // namespace pledger::wallet
