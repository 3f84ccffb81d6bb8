#include "consortium/scripts.h"

#include "base/codec.h"

namespace pledger::consortium {

ledger::Query appoint_governor(const std::string& name, const crypto::SignerKey& key) {
  return ledger::Insert{ledger::kGovernorsField, encode(key), to_bytes(as_bytes(name))};
}

ledger::Query deploy(const ledger::ContractId& contract, const std::string& relation) {
  return ledger::Insert{ledger::kContractsField, encode(contract), to_bytes(as_bytes(relation))};
}

Result<notes::Member> member_named(const PublicView& view, const std::string& name) {
  const notes::Member* member = view.pool->registry().find(name);
  if (member != nullptr) return *member;
  return fail("unknown_member", view.pool->registry().is_abridged()
                                    ? "no bank is named " + name +
                                          ", and this wallet knows no other exporters; use a bank's"
                                    : "no member is named " + name);
}

ledger::Query require_newest_registry(const pool::State& pool) {
  return ledger::Equals{notes::kRegistriesField, encode(pool.registry().root())};
}

Result<ledger::Script> replace_member(const PublicView& view, const notes::Member& member) {
  const Result<notes::Registry> registry = view.pool->registry().with({member});
  PLEDGER_TRY(registry);
  ledger::Transcript transcript{require_newest_registry(*view.pool), record_member(member),
                                ledger::Clear{notes::kRegistriesField}};
  notes::add_registry_root(transcript, registry->root());
  if (ledger::format_of(view.fields) >= ledger::Format::v3) {
    transcript.emplace_back(ledger::Clear{notes::kFormerRecordsField});
    note_former_record(transcript, view.pool->registry().membership(member.id), registry->root());
  }
  return ledger::Script{pool::contract(), std::move(transcript)};
}

ledger::Script governors_without(const PublicView& view, const std::string& name) {
  ledger::Script script{ledger::kSystem, {ledger::Clear{ledger::kGovernorsField}}};
  for (const Governor& governor : governors_of(view.fields)) {
    if (governor.name != name)
      script.transcript.push_back(appoint_governor(governor.name, governor.key));
  }
  return script;
}

}  // namespace pledger::consortium
