// Which draw each payment belongs to. Nothing else in a wallet works that out.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "wallet/wallet.h"

namespace pledger::pool {

// One attempt at a draw-and-pay.
struct Pair {
  wallet::Request draw;
  wallet::Request pay;
};

// A link is saved in the task that enters its payment, and lasts until that is in a seal. A Pair is
// kept for good, but like the clerks' names only by the wallet that entered it. Any other knows a
// pair that has failed by its halves, so that neither is tried again alone.
class Pairs {
 public:
  enum class Stage : uint8_t {
    drawing,  // The draw is in no seal yet.
    funded,   // It has committed, and its cash is kept for the payment.
    drawn,    // No cash is kept: it committed while the payment awaited approval, or had failed.
  };
  friend constexpr Stage last_value(Stage) { return Stage::drawn; }
  struct Link {
    wallet::Ticket pay = 0;
    wallet::Ticket draw = 0;
    // Set if the draw was entered for this payment. Any other draw is only waited for.
    std::optional<wallet::MemberId> bank;
    Stage stage{};
  };

  explicit Pairs(wallet::Host& host) : host_(host) {}
  Result<> load();

  // Links the halves of each draw-and-pay that has one of these payments. `fresh` has the requests
  // that were just entered. A fresh half that cannot have its other half is withdrawn.
  void join(const wallet::Wallet& wallet, std::span<const wallet::Request> payments,
            std::span<const wallet::RecordView> fresh);
  // Links a single payment to a pending draw of its reference and amount, if it has no link yet.
  void follow_pending_draw(const wallet::RequestRecord& pay);
  // The payment's draw has committed, and is in a seal.
  void on_drawn(const wallet::RequestRecord& pay);
  // The payment for which this draw was entered has been turned down, or has lost its reference.
  void on_unpaid(wallet::Ticket draw);
  void on_settled(wallet::Ticket ticket);

  const Link* link_of(wallet::Ticket pay) const;
  // The links to a draw that is in no seal yet. Only the newest can have an undecided payment.
  std::vector<Link> links_to(wallet::Ticket draw) const;
  // Such draws, until they are in a seal or get another payment.
  const absl::btree_set<wallet::Ticket>& unpaid() const { return unpaid_; }
  // For this round of a draw or a payment, however old.
  Result<std::optional<Pair>> pair_of(const wallet::Wallet& wallet,
                                      const wallet::RequestState& half) const;
  // Whether the draw failed at another copy of the wallet, or before a restore, and the withdrawal
  // of a payment for it may be still to come. That would use up the round of the next payment.
  static bool may_await_withdrawal(const wallet::RequestState& draw,
                                   const std::optional<wallet::RequestState>& pay);
  // The half that this wallet is withdrawing, or soon will, because the other has failed.
  std::optional<wallet::Request> half_that_is_ending(const wallet::RequestState& draw,
                                                     const wallet::RequestState& pay) const;
  // Empty until the wallet has read a seal that has the bank.
  std::string name_of_bank(const Pair& pair) const;

 private:
  Result<> convert_old_pairs();
  void join(const wallet::RequestRecord& draw, const wallet::RequestRecord& pay);
  void join_earlier_draw(const wallet::Wallet& wallet, const wallet::RequestRecord& pay);
  void forget_unpaid(wallet::Ticket draw);
  void remember(const Link& link);
  void save(const Link& link);
  void save(const wallet::Request& half, const Pair& pair);

  wallet::Host& host_;
  absl::btree_map<wallet::Ticket, Link> links_;
  absl::btree_set<std::pair<wallet::Ticket /*draw*/, wallet::Ticket /*pay*/>> drawing_;
  absl::btree_set<wallet::Ticket> unpaid_;
};

}  // namespace pledger::pool
