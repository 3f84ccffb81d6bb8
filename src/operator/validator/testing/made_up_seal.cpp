#include "validator/testing/made_up_seal.h"

#include "ledger/sample.h"
#include "protocol/routes.h"

namespace pledger::validator::testing {
namespace {

struct ForgetfulSpentSet final : ledger::SpentSet {
  std::optional<ledger::Spend> find(const ledger::Nullifier&) override { return {}; }
  void add(std::span<const ledger::SpentEntry>) override {}
  void forget_from(ledger::Position) override {}
};

}  // namespace

ledger::Seal fetch_seal(const Get& get, ledger::SealNumber number) {
  ledger::SealFiles files;
  for (const ledger::Part part : ledger::kParts) {
    const Bytes body = get(protocol::feed_path({number, 1, part}));
    files[index_of(part)] = to_bytes(protocol::split_feed_files(body).value().at(0));
  }
  return ledger::read_seal(files).value();
}

ledger::Sealed make_up_seal(const ledger::LedgerId& ledger, const Get& get, ledger::SealNumber last,
                            const ledger::Nullifiers& nullifiers, ledger::LogPoint closed_at) {
  ForgetfulSpentSet spent;
  ledger::Ledger own(ledger, spent);
  while (own.head().number < last)
    PLEDGER_CHECK(own.absorb(fetch_seal(get, own.head().number + 1)));
  auto transaction = ledger::sample::transaction(9999, {own.head().number, own.head().root});
  transaction.statement.nullifiers = nullifiers;
  const auto prepared = ledger::prepare(ledger, transaction).value();
  PLEDGER_CHECK(own.apply({&prepared, 1}).front().verdict == ledger::Verdict::committed);
  for (uint32_t bank = 10; bank < 14; ++bank) {
    const Bytes key = encode(ledger::sample::governor(bank).key());
    own.record(ledger::FieldChange{{ledger::kSystem, ledger::kGovernorsField, key}, Bytes{}});
  }
  return own.seal(closed_at, own.head().unix_time_ms + 1).value();
}

}  // namespace pledger::validator::testing
