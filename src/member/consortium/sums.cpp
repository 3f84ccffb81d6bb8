#include "consortium/sums.h"

#include <fmt/format.h>

#include "consortium/json.h"
#include "consortium/scripts.h"
#include "consortium/total.h"
#include "ledger/act_times.h"

namespace pledger::consortium {
namespace {

using crypto::Point;
using Steps = Result<std::vector<ledger::Step>>;

std::vector<Opener> openers_in(const ledger::Fields& fields, const char* field) {
  std::vector<Opener> openers;
  for (const auto& [key, value] : fields.entries(pool::contract(), field)) {
    openers.push_back({decode<notes::MemberId>(key.item.value()).value(),
                       decode<crypto::PointBytes>(*value).value()});
  }
  return openers;
}

std::optional<crypto::PointBytes> present_key_of(const PublicView& view, notes::MemberId bank) {
  const std::vector<Opener> openers = openers_in(view.fields, pool::kOpenersField);
  const auto found = std::ranges::find(openers, bank, &Opener::bank);
  return found != openers.end() ? std::optional(found->key) : std::nullopt;
}

std::vector<Opener> next_openers(const PublicView& view) {
  std::map<notes::MemberId, crypto::PointBytes> newest;
  for (const char* field : {pool::kOpenersField, kNextOpenersField}) {
    for (const auto& [bank, key] : openers_in(view.fields, field)) newest[bank] = key;
  }
  std::vector<Opener> openers;
  for (const auto& [bank, key] : newest) {
    if (!view.pool->registry().members().at(bank).retired) openers.push_back({bank, key});
  }
  return openers;
}

const Bytes* find_departure(const PublicView& view, const crypto::PointBytes& key) {
  return view.fields.find({pool::contract(), kDeparturesField, encode(key)});
}

Bytes consent_context(const PublicView& view, const Retire& retire, uint64_t act) {
  return encode(as_bytes("retire"), view.pool->scope(), retire.bank, act);
}

}  // namespace

std::vector<Sum> sums_of(const ledger::Fields& fields) {
  std::vector<Sum> sums;
  while (const Bytes* closed =
             fields.find({pool::contract(), kClosedSumsField, encode(uint64_t{sums.size()})})) {
    sums.push_back(decode<Sum>(*closed).value());
  }
  sums.push_back(
      {pool::decode_terms(fields.value(pool::contract(), pool::kTermsField)).value().sum_field,
       openers_in(fields, pool::kOpenersField)});
  return sums;
}

uint64_t decryption_interval_ms(const ledger::Fields& fields) {
  return decode<uint64_t>(fields.value(pool::contract(), pool::kDecryptionIntervalField)).value();
}

ledger::Query record_next_opener(notes::MemberId bank, const crypto::PointBytes& key) {
  return ledger::Insert{kNextOpenersField, encode(bank), encode(key)};
}

// The first notice stands: a later key of the bank's cannot consent for this one.
void note_departure(ledger::Transcript& transcript, const PublicView& view, notes::MemberId bank,
                    const Departure& departure) {
  const auto key = present_key_of(view, bank);
  if (key && find_departure(view, *key) == nullptr) {
    transcript.emplace_back(ledger::Insert{kDeparturesField, encode(*key), encode(departure)});
  }
}

Result<> check_departures(const PublicView& view, uint64_t unix_time_ms) {
  const std::vector<Opener> next = next_openers(view);
  for (const Opener& opener : openers_in(view.fields, pool::kOpenersField)) {
    if (std::ranges::count(next, opener) > 0) continue;
    const std::string& name = view.pool->registry().members().at(opener.bank).name;
    const Bytes* notice = find_departure(view, opener.key);
    if (notice == nullptr)
      return fail("too_soon", "no act has said that the key of " + name + " leaves");
    const Departure departure = decode<Departure>(*notice).value();
    const uint64_t given_at = time_of_act(view.fields, departure.act).value();
    if (!departure.has_consent && unix_time_ms < given_at + decryption_interval_ms(view.fields)) {
      return fail("too_soon",
                  fmt::format("without its consent, the key of {} stays in the sum until {}", name,
                              format_time(given_at + decryption_interval_ms(view.fields))));
    }
  }
  return {};
}

Result<EqualLogs> consent_to(const PublicView& view, const Retire& retire, uint64_t act,
                             const notes::SpendingKey& key) {
  const Result<notes::Member> bank = member_named(view, retire.bank);
  PLEDGER_TRY(bank);
  if (present_key_of(view, bank->id) != Point::generator_times(opener_secret(key)).encode()) {
    return fail("not_allowed",
                "this wallet does not hold a key of " + retire.bank + " in the pool's total");
  }
  return prove_equal_logs(opener_secret(key), Point(), consent_context(view, retire, act));
}

Steps carry_out(const PublicView& view, const Retire& retire, uint64_t act) {
  Result<notes::Member> bank = member_named(view, retire.bank);
  PLEDGER_TRY(bank);
  if (bank->role != notes::Role::bank) return fail("bad_proposal", retire.bank + " is not a bank");
  if (std::exchange(bank->retired, true))
    return fail("no_change", retire.bank + " has retired already");
  const ledger::Script votes = governors_without(view, retire.bank);
  if (votes.transcript.size() == 1)
    return fail("bad_proposal", "the last bank with a vote cannot retire");
  if (retire.consent) {
    const auto key = present_key_of(view, bank->id);
    if (!key || !has_equal_logs(*retire.consent, Point::decode(*key).value(), Point(), Point(),
                                consent_context(view, retire, act))) {
      return fail("bad_consent", "this is not the consent of " + retire.bank + " to this proposal");
    }
  }
  Result<ledger::Script> record = replace_member(view, *bank);
  PLEDGER_TRY(record);
  note_departure(record->transcript, view, bank->id, {act, retire.consent.has_value()});
  return std::vector<ledger::Step>{*record, votes};
}

Steps carry_out(const PublicView& view, const NewSum&, uint64_t act) {
  std::vector<Sum> sums = sums_of(view.fields);
  const std::vector<Opener> openers = next_openers(view);
  if (std::ranges::is_permutation(openers, sums.back().openers)) {
    return fail("no_change",
                "the present sum is under the present banks' keys; propose end-period");
  }
  sums.back().closing_act = act;
  ledger::Transcript transcript{
      ledger::Insert{kClosedSumsField, encode(uint64_t{sums.size() - 1}), encode(sums.back())},
      ledger::Assign{ledger::kPeriodEndField, encode(Naming{act})},
      ledger::Clear{pool::kOpenersField}, ledger::Clear{kNextOpenersField},
      ledger::Clear{kDeparturesField}};
  Point key;
  for (const Opener& opener : openers) {
    key = key + Point::decode(opener.key).value();
    transcript.emplace_back(
        ledger::Insert{pool::kOpenersField, encode(opener.bank), encode(opener.key)});
  }
  if (key == Point()) return fail("bad_proposal", "no bank would hold a key of the new sum");
  pool::Terms terms = view.pool->terms();
  ++terms.version;
  terms.sum_key = key.encode();
  terms.sum_field = fmt::format("{}.{}", pool::kOutstandingField, sums.size());
  transcript.emplace_back(ledger::Assign{pool::kTermsField, encode_terms(terms)});
  return std::vector<ledger::Step>{ledger::Script{pool::contract(), std::move(transcript)}};
}

}  // namespace pledger::consortium
