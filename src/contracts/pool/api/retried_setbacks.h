// The rows that a file has counted as failed, and that a later file or call is asking afresh. They
// are in memory only, since a restart follows those requests again.
#pragma once

#include "contracts/pool/api/import_tables.h"

namespace pledger::service {

class RetriedSetbacks {
 public:
  // `state` has no outcome, and `setbacks` are all those under its reference.
  void begin(const RequestState& state, std::vector<Setback> setbacks,
             const std::optional<ImportId>& retry);
  void on_hold_ended(const RequestName& name);
  void end(const RequestName& name);

  // The import, with these rows taken out of its tally.
  Import left_open_in(Import import) const;
  // How many of the import's rows await approval, by the clerk who is trying them again.
  std::map<std::string, uint32_t> held_by_clerk(const ImportId& id) const;
  std::optional<ImportId> retry_of(const ImportId& id) const;

 private:
  struct Round {
    std::vector<Setback> setbacks;
    std::optional<std::string> held_for;  // Its clerk, while it awaits approval.
    std::optional<ImportId> retry;
  };
  struct Counts {
    Tally failed;
    std::map<std::string, uint32_t> held_by_clerk;
    std::map<ImportId, uint32_t> by_retry;
  };

  void count(const Round& round, int change);

  std::map<RequestName, Round> rounds_;
  std::map<ImportId, Counts> counts_;  // They follow from `rounds_`.
};

}  // namespace pledger::service
