#include "host/core/mail.h"

#include "ledger/system_fields.h"

namespace pledger::host {

SharedSeal dated(const SealView& present, const ledger::SealHeader& header,
                 const ledger::ValidatorSet& validators, ledger::Epoch latest_epoch) {
  static const wallet::TreeStep kNoTree;
  SealView view{.ledger = present.ledger,
                .header = header,
                .tree = kNoTree,
                .fields = present.fields,
                .members = present.members,
                .cache = present.cache,
                .is_certified = true};
  ledger::FieldChange epoch{{ledger::kSystem, ledger::kEpochField}};
  for (const ledger::Recovery* next = validators.recovery_after(0);
       next != nullptr && next->epoch <= latest_epoch && next->first_position <= header.end;
       next = validators.recovery_after(next->epoch)) {
    epoch.value = encode(ledger::EpochStart{next->epoch, next->first_position});
  }
  if (validators.epoch() > 0) view.fields.apply(epoch);
  return std::make_shared<const SealView>(std::move(view));
}

}  // namespace pledger::host
