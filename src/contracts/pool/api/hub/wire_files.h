// The files that the hub has taken. The hub names each with a reference of its own, and that gives
// the same bytes for ever.
#pragma once

#include "notes/amount.h"
#include "wallet/store/store.h"

namespace pledger::hub {

inline constexpr std::string_view kMessagePrefix = "PF";  // Of a file's MsgId.

struct WireFile {
  enum class Stage : uint8_t {
    unmarked,  // Nobody has seen it, since the ledger has no mark of it yet.
    given,
    withheld,  // A restore or a recovery came first, or an administrator took an order back.
  };
  friend constexpr Stage last_value(Stage) { return Stage::withheld; }

  std::string id;  // The hub's reference.
  Stage stage{};
  uint64_t number = 0;
  std::string clerk;
  uint64_t taken_ms = 0;
  std::string message_id{};  // Empty if it has no orders.
  uint32_t count = 0;
  notes::Amount total{};
};

// The file must have its number.
void save_contents(wallet::Store& store, const WireFile& file,
                   const std::vector<std::string>& orders, const std::string& xml);
Result<std::vector<std::string>> orders_in(const wallet::Store& store, const WireFile& file);
Result<std::string> xml_of(const wallet::Store& store, const WireFile& file);

}  // namespace pledger::hub
