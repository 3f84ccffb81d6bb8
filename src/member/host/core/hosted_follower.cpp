#include "host/core/hosted_follower.h"

#include "wallet/sync/bookmark.h"
#include "wallet/sync/chain.h"
#include "wallet/sync/keyring.h"

namespace pledger::host {
namespace {

// What a wallet learns from its mail it can learn again, so that may wait for the sync of its next
// request. This halves a quiet wallet's syncs.
constexpr Duration kLingerWithMail = std::chrono::seconds(30);
constexpr Duration kPauseForHost = std::chrono::milliseconds(500);
constexpr Duration kPatienceForMail = std::chrono::seconds(30);

// It is *level* while it has all its mail. Its head is then the window's, and moves with no work
// here. Otherwise its head is the last seal that it took, and it is collecting the rest.
class HostedFollower final : public wallet::Follower, Window::Addressee {
 public:
  HostedFollower(const Lodging& lodging, const wallet::FollowerPorts& ports,
                 const ledger::LedgerId& ledger, const notes::ViewingKey& key,
                 std::vector<wallet::Listener*> listeners)
      : window_(lodging.window),
        seat_(lodging.seat),
        may_borrow_confirmation_(lodging.was_at_rest),
        ports_(ports),
        ledger_(ledger),
        listeners_(std::move(listeners)),
        keyring_(ports.store, key),
        tree_(ports.store) {
    window_.add(seat_, *this);
    ports_.store.set_linger(kLingerWithMail);
  }

  ~HostedFollower() override { window_.remove(seat_); }

  Result<> start() {
    const auto cursor = wallet::Bookmark::cursor_in(ports_.store, ledger_);
    PLEDGER_TRY(cursor);
    PLEDGER_TRY(tree_.load());
    PLEDGER_TRY(keyring_.load());
    if (keyring_.awaits_own_act()) {
      return fail("wrong_backup",
                  "this store was carried over to a new key, and has not read the act that gives "
                  "that key. Run it on its own machine until it has, and back it up again");
    }
    cursor_ = *cursor;
    if (cursor_.number > 0) {
      // It may have shown any head of the host's, and has saved only those with mail.
      own_head_ = window_.lost_head_since(epoch_);
      if (!own_head_) own_head_ = view_of(cursor_);
    }
    ports_.client.observe_validators(lifetime_.guard([this](const ledger::ValidatorSet& set) {
      if (std::exchange(epoch_, set.epoch()) < set.epoch()) on_recovery();
    }));
    collect();
    return {};
  }

  // Whoever looks may be waiting for a later seal.
  const SharedSeal& head() const override {
    if (!edge_) return own_head_;
    if (!std::exchange(is_watching_, true)) window_.watch(seat_);
    return window_.head();
  }
  bool is_certified() const override { return newest() != nullptr; }
  bool was_level() const override { return was_level_; }
  bool has_applied_head() const override { return edge_ && telling_ == nullptr; }
  const notes::Member* self() const override {
    return newest() ? keyring_.member_in(*newest()) : nullptr;
  }
  Result<> check_key() const override { return keyring_.check(self()); }

  void keep(ledger::Position position) override {
    PLEDGER_CHECK(telling_ != nullptr);
    const auto letter = std::ranges::find(telling_->letters, position,
                                          [](const Letter& each) { return each.leaf.position; });
    PLEDGER_CHECK(letter != telling_->letters.end());
    tree_.keep(letter->leaf);
  }
  void forget(ledger::Position position) override { tree_.forget(position); }
  ledger::TreePath path(ledger::Position position) const override {
    PLEDGER_CHECK(has_applied_head());
    bring_tree_to_head();
    return tree_.path(position, window_.head()->tree);
  }

  void when_reached(ledger::Position end, Task task) override {
    waiters_.emplace(end, std::move(task));
    wake_waiters();
  }

  void catch_up(Task task) override {
    const auto once = std::make_shared<std::optional<Task>>(std::move(task));
    const auto await = [this, once](ledger::Position end) {
      confirmed_ = end;
      when_reached(end, [once] {
        if (*once) (*std::exchange(*once, std::nullopt))();
      });
    };
    if (std::exchange(may_borrow_confirmation_, false) && !is_stopped_) {
      if (window_.is_level()) return await(window_.head()->header.end);
      // It still asks, to learn of any obstacle. But its own answer will name a later position.
      window_.when_level(lifetime_.guard([this, await, once] {
        if (*once && !is_stopped_) ports_.loop.contain([&] { await(window_.head()->header.end); });
      }));
    }
    const auto on_word = [await](const protocol::Reply& reply) { await(reply.receipt.position); };
    const auto has_seen = [this](ledger::Position end) {
      return tip() && tip()->header.end >= end;
    };
    ports_.client.confirm_to_await(lifetime_, has_seen, on_word);
  }

  void stop() override {
    leave_head();
    is_stopped_ = true;
    collecting_.reset();
  }

  void go_on() override {
    is_stopped_ = false;
    collect();
  }

  // The host has read the lost seals too, so it must first have gone back itself.
  void when_all_is_readable(Task task) override {
    when_readable_ = std::move(task);
    try_next_start_after(kPauseForHost);
  }
  std::optional<ledger::SealHeader> last_seal_to_start_from() const override {
    if (cursor_.number == 0) return std::nullopt;
    return last_told_.number > cursor_.number ? last_told_ : cursor_;
  }
  bool needs_waypoints() const override { return false; }

  Result<> forget_all() override {
    PLEDGER_CHECK(is_stopped_);
    wallet::Bookmark bookmark(ports_.store);
    PLEDGER_TRY(bookmark.load(ledger_));
    PLEDGER_TRY(tree_.erase_saved());
    return bookmark.start_over().map([&] { bookmark.save(); });
  }

  // A key that has been replaced has not seen the mail of the next, which may take the store over.
  std::optional<wallet::Departure> departure() const override {
    if (!has_applied_head() || keyring_.is_replaced_in(*window_.head())) return std::nullopt;
    bring_tree_to_head();
    wallet::Departure departure{as_kept_by(keyring_.first_address(), window_.head()),
                                tree_.unsaved_rows()};
    for (const wallet::Listener* listener : listeners_) listener->add_to(departure);
    return departure;
  }

  wallet::Progress progress() const override {
    const ledger::SealHeader& header = newest() ? newest()->header : cursor_;
    return {.reached = header.end,
            .confirmed = confirmed_,
            .fetched = window_.head() ? window_.head()->header.end : header.end,
            .seal = header.number,
            .is_host_cut_off = window_.is_in_outage(),
            .is_hosted = true};
  }

  const std::optional<Error>& failure() const override {
    return failure_ ? failure_ : window_.failure();
  }

 private:
  const SharedSeal& newest() const { return edge_ ? window_.head() : own_head_; }

  SharedSeal view_of(const ledger::SealHeader& header) const {
    return dated(*window_.head(), header, *ports_.client.validators().set(), epoch_);
  }

  Claim claim_after(const ledger::SealHeader& cursor) const {
    return {cursor, {keyring_.keys().begin(), keyring_.keys().end() - 1}};
  }

  void on_recovery() {
    stop();
    ports_.loop.post(
        lifetime_.guard([this] { ports_.on_recovery ? ports_.on_recovery() : go_on(); }));
  }

  void try_next_start_after(Duration delay) {
    next_try_ = ports_.loop.start_timer(delay, [this] { try_next_start(); });
  }

  // The host's answer shows that the cursor is on the recovered ledger, and that all the mail after
  // it is at hand. Mail from the genesis on may take a reading of the whole ledger, so it comes
  // last.
  void try_next_start() {
    const SharedSeal& head = window_.head();
    if (!head || ledger::epoch_start_of(head->fields).epoch < epoch_ || ports_.store.is_writing())
      return try_next_start_after(kPauseForHost);
    std::optional<wallet::DryStart> start = ports_.next_start();
    if (!start) start = ports_.next_start();
    try_next_start_after(kPatienceForMail);
    window_.collect(seat_, claim_after(start ? start->cursor : ledger::SealHeader()),
                    trying_.emplace().guard([this](const Result<Bundle>& bundle) {
                      if (!bundle) return try_next_start_after(kPauseForHost);
                      next_try_ = {};
                      ports_.loop.post(lifetime_.guard(std::move(when_readable_)));
                    }));
  }

  void bring_tree_to_head() const {
    if (edge_ != window_.edge())
      tree_.add(Window::bridge_from(*std::exchange(edge_, window_.edge())));
  }

  void leave_head() {
    if (std::exchange(edge_, nullptr)) own_head_ = window_.head();
  }

  void fall_behind() override {
    ports_.loop.contain([this] {
      leave_head();
      ports_.client.follow_validators();
      collect();
    });
  }

  void on_head(const Parcel* parcel) override {
    ports_.loop.contain([&] { follow_head(parcel); });
  }

  void follow_head(const Parcel* parcel) {
    is_watching_ = false;
    if (!edge_) return;
    if (keyring_.lacks_keys(*window_.head()) || is_bank() || (parcel != nullptr && needs_disk())) {
      edge_ = nullptr;
      own_head_ = window_.last_head();
      return collect();
    }
    if (parcel != nullptr) bring_tree_to_head();
    tell(window_.head(), parcel);
    wake_waiters();
  }

  bool is_bank() const {
    const notes::Member* member = keyring_.member_in(*window_.head());
    return member != nullptr && member->role == notes::Role::bank;
  }

  bool needs_disk() const { return ports_.store.is_far_behind() || !ports_.may_hear(); }

  void collect() {
    if (is_stopped_ || failure_ || collecting_) return;
    collecting_.emplace();
    window_.collect(seat_, claim_after(cursor_),
                    collecting_->guard([this](const Result<Bundle>& bundle) {
                      ports_.loop.contain([&] { on_collected(bundle); });
                    }));
  }

  void on_collected(const Result<Bundle>& bundle) {
    collecting_.reset();
    const Result<> taken = bundle ? take(*bundle) : fail(bundle.error());
    if (taken) return;
    failure_ = taken.error();
    // The recovery may have kept another history than the one that it had read.
    if (own_head_ && ledger::epoch_start_of(own_head_->fields).epoch < epoch_) on_recovery();
  }

  Result<> take(const Bundle& bundle) {
    if (is_bank()) return fail("bank", "a host holds no bank's wallet; run it on its own machine");
    if (own_head_ &&
        own_head_ == window_.lost_head_since(ledger::epoch_start_of(own_head_->fields).epoch))
      return fail(wallet::contradiction(own_head_->header.number));
    if (keyring_.lacks_keys(*window_.head())) {
      PLEDGER_TRY(keyring_.learn(*window_.head()));
      PLEDGER_TRY(wallet::Bookmark::move_cursor(ports_.store, ledger_, cursor_ = {}));
      if (ports_.on_starting_over) ports_.on_starting_over();
      collect();
      return {};
    }
    if (!bundle.parcels.empty() && needs_disk()) {
      ports_.store.when_durable(collecting_.emplace().guard([this] {
        collecting_.reset();
        collect();
      }));
      return {};
    }
    for (const auto& [bridge, parcel] : bundle.parcels) {
      tree_.add(bridge);
      tell(own_head_ = view_of(parcel.header), &parcel);
      if (is_stopped_) return {};
    }
    if (!bundle.to_head) {
      collect();
      return {};
    }
    tree_.add(*bundle.to_head);
    edge_ = window_.edge();
    own_head_ = nullptr;
    was_level_ = true;
    tell(window_.head(), nullptr);
    wake_waiters();
    return {};
  }

  // A listener may stop the follower, and so replace `seal`.
  void tell(SharedSeal seal, const Parcel* parcel) {
    std::vector<wallet::Finding> findings;
    if (parcel != nullptr) {
      const Result<> moved = wallet::Bookmark::move_cursor(ports_.store, ledger_, parcel->header);
      if (!moved) {
        failure_ = moved.error();
        return stop();
      }
      PLEDGER_CHECK(std::exchange(cursor_, parcel->header).number < parcel->header.number);
      for (const Letter& letter : parcel->letters) {
        findings.push_back({.position = letter.leaf.position,
                            .sender = letter.sender,
                            .scan = &letter.scan,
                            .detail = letter.detail ? &*letter.detail : nullptr,
                            .key = &keyring_.keys().at(letter.key_number),
                            .leaf = &letter.leaf});
      }
    }
    telling_ = parcel;
    last_told_ = seal->header;
    for (wallet::Listener* listener : listeners_) listener->on_seal(*seal, findings);
    telling_ = nullptr;
    if (parcel != nullptr) tree_.save();
  }

  void wake_waiters() {
    while (edge_ && !waiters_.empty() && waiters_.begin()->first <= head()->header.end)
      ports_.loop.post(lifetime_.guard(std::move(waiters_.extract(waiters_.begin()).mapped())));
  }

  Window& window_;
  const Seat seat_;
  bool may_borrow_confirmation_;
  const wallet::FollowerPorts ports_;
  const ledger::LedgerId ledger_;
  const std::vector<wallet::Listener*> listeners_;
  wallet::Keyring keyring_;
  ledger::Epoch epoch_ = ports_.epoch;
  ledger::SealHeader cursor_;  // The last seal that had mail.
  ledger::SealHeader last_told_;

  mutable wallet::SparseTree tree_;
  mutable std::shared_ptr<const Window::Edge> edge_;  // Where the tree is. Null unless it is level.
  mutable bool is_watching_ = false;
  SharedSeal own_head_;
  const Parcel* telling_ = nullptr;

  bool was_level_ = false;
  bool is_stopped_ = false;
  ledger::Position confirmed_ = 0;
  std::multimap<ledger::Position, Task> waiters_;
  std::optional<Error> failure_;
  std::optional<Lifetime> collecting_;
  Task when_readable_;
  Timer next_try_;
  std::optional<Lifetime> trying_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<wallet::Follower>> open_hosted_follower(
    const Lodging& lodging, const wallet::FollowerPorts& ports, const ledger::LedgerId& ledger,
    const notes::ViewingKey& key, std::vector<wallet::Listener*> listeners) {
  auto follower =
      std::make_unique<HostedFollower>(lodging, ports, ledger, key, std::move(listeners));
  PLEDGER_TRY(follower->start());
  return follower;
}

}  // namespace pledger::host
