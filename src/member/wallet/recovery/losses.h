// What a recovery of the ledger has taken back, of all that this wallet had shown.
#pragma once

#include <map>
#include <set>

#include "ledger/recovery.h"
#include "wallet/requests/catalogue.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

struct Loss {
  enum class Kind : uint8_t {
    answer,    // The request had the outcome in `state`.
    doubt,     // It was under way when the wallet stopped, so it may have had one.
    transfer,  // Another member's request, which is `state.request.to`'s.
    dropped,   // The request needs an act that was lost, so it cannot be asked again.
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
  const std::map<uint64_t, Loss>& all() const { return all_; }

  // The number of the newest, and of the newest that an administrator has confirmed.
  uint64_t last() const { return all_.empty() ? 0 : all_.rbegin()->first; }
  uint64_t last_confirmed() const { return last_confirmed_; }
  // Fails with `recovered` unless those are the same.
  Result<> check_confirmed() const;
  void confirm();

  // Whether a clerk may have acted on a lost answer to the same question. The other member may have
  // asked it again, under a new id and its old reference, which is `about`.
  bool may_have_acted_on(const Request& request, const std::string& about) const;
  bool may_have_acted_on(const Loss& loss) const;

  // Where the request had committed before the first recovery that lost it.
  std::optional<ledger::Position> first_position_of(const Request& request) const;

 private:
  void index(const Loss& loss);

  Store& store_;
  const Catalogue& catalogue_;
  Names name_of_;
  std::map<uint64_t, Loss> all_;
  uint64_t last_confirmed_ = 0;
  // The losses that a clerk acts on, by counterparty, whether the text is `about`, and the text.
  // A member that is admitted again keeps its name, but not its number.
  std::set<std::tuple<std::string, bool, std::string>> acted_on_;
  std::map<std::tuple<Operation, std::string, uint16_t>, ledger::Position> first_positions_;
};

}  // namespace pledger::wallet
