// What a recovery of the ledger has taken back, of all that this wallet had shown.
#pragma once

#include <map>
#include <set>

#include "ledger/recovery.h"
#include "notes/ref.h"
#include "wallet/requests/catalogue.h"
#include "wallet/requests/record.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

struct Loss {
  enum class Kind : uint8_t {
    answer,    // The request had the outcome in `state`.
    doubt,     // It was under way when the wallet stopped, so it may have had one.
    transfer,  // Another member's request, which is `state.request.to`'s.
    dropped,   // The request is given up, since what it needs has not come back.
    act,       // One of the banks', which `about` describes. It has no `state`.
    lock,      // The member's own. Nor has this.
  };
  friend constexpr Kind last_value(Kind) { return Kind::lock; }

  Kind kind{};
  RequestState state{};
  std::string about{};         // As in HistoryEntry.
  std::string counterparty{};  // Its name.
  ledger::Epoch epoch = 0;     // That the recovery began.
  uint64_t number = 0;         // From 1.
  // If this is set, the recovered ledger has it at this position, and only its receipt is lost.
  std::optional<ledger::Position> moved_to{};
};

// Losses are kept for good. Used from the wallet's loop.
class Losses {
 public:
  using Names = std::function<std::string(MemberId)>;  // As of the newest seal.

  Losses(Store& store, const Catalogue& catalogue, Names name_of)
      : store_(store), catalogue_(catalogue), name_of_(std::move(name_of)) {}
  Result<> load();

  void add(Loss loss);
  // This one does not stop a wallet that has gone on, or it would hold every other request.
  void add_dropped(const RequestState& state, ledger::Epoch epoch);
  // Whether a request with this operation and reference has ever been given up.
  bool has_dropped(Operation operation, const std::string& ref) const {
    return dropped_.contains({operation, notes::plain_ref(ref)});
  }
  const std::map<uint64_t, Loss>& all() const { return all_; }

  // The number of the newest, and of the newest that an administrator has confirmed.
  uint64_t last() const { return all_.empty() ? 0 : all_.rbegin()->first; }
  uint64_t last_confirmed() const { return last_seen_.value_or(last_confirmed_); }
  // Fails with `recovered` if any in between stops the wallet.
  Result<> check_confirmed() const;
  void confirm();

  // Whether a clerk may have acted on a lost answer to the same question. The other member may have
  // asked it again, under a new id and its old reference, which is `about`.
  bool may_have_acted_on(const Request& request, const std::string& about) const;
  bool may_have_acted_on(const Loss& loss) const;

  // Where the request had committed before the first recovery that lost it.
  std::optional<ledger::Position> first_position_of(const Request& request) const;
  // The first receipt that this try ever had, whatever its outcome was.
  ledger::Position first_receipt_of(const RequestState& state) const;

  // Why the replay holds an open request back, in words for a clerk. This is not saved.
  void note_wait(const RequestRecord& record, std::string why);
  void end_wait(const RequestRecord& record);
  const std::string* why_it_waits(const Request& request) const;  // Or null.

 private:
  using Try = std::tuple<Operation, std::string, uint16_t>;
  static Try try_of(const Request& one) { return {one.operation, one.ref, one.round}; }

  void index(const Loss& loss);

  Store& store_;
  const Catalogue& catalogue_;
  Names name_of_;
  std::map<uint64_t, Loss> all_;
  uint64_t last_confirmed_ = 0;        // Up to here, none stops the wallet.
  std::optional<uint64_t> last_seen_;  // Set if no administrator has confirmed all of those.
  // The losses that a clerk acts on, by counterparty, whether the text is `about`, and the text.
  // A member that is admitted again keeps its name, but not its number.
  std::set<std::tuple<std::string, bool, std::string>> acted_on_;
  std::map<Try, ledger::Position> first_positions_;
  std::map<Try, ledger::Position> first_receipts_;
  std::map<Try, std::string> waits_;
  std::set<std::pair<Operation, std::string>> dropped_;
};

}  // namespace pledger::wallet
