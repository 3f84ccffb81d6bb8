#include "ledger/system_fields.h"

#include <fmt/format.h>

#include "ledger/act_times.h"
#include "ledger/coded_history.h"
#include "ledger/seal.h"
#include "ledger/seal_index.h"
#include "ledger/validator_set.h"
#include "ledger/wanted_format.h"

namespace pledger::ledger {
namespace {

template <class T>
bool is_a(ByteView value) {
  return decode<T>(value).has_value();
}

bool is_understood(std::string_view field, ByteView value) {
  if (field == kFormatField || field == kWantedFormatField) return is_a<Format>(value);
  if (field == kStateSealField || field == kActTimesField) return is_a<uint64_t>(value);
  if (field == kCodedField) return is_a<CodedHistory>(value);
  if (field == kValidatorChangesField) return is_a<ValidatorChange>(value) || is_a<CallOff>(value);
  if (field == kSetUpdatesField) return is_a<SignedUpdate>(value);
  if (field == kEpochField) return is_a<EpochStart>(value);
  if (field == kSealIndexField) return is_a<IndexList>(value);
  if (field == kVotersField) return is_a<Voters>(value);
  return true;
}

}  // namespace

Result<> check_understood(std::span<const FieldChange> changes) {
  for (const auto& [key, value] : changes) {
    if (key.contract != kSystem || !value || is_understood(key.field, *value)) continue;
    return fail(kNeedsUpgrade, fmt::format("the ledger's field `{}` has a value that this release "
                                           "cannot read; install the newest release",
                                           key.field));
  }
  return {};
}

}  // namespace pledger::ledger
