#include <fmt/format.h>

#include <thread>

#include "chain/disk_source.h"
#include "chain/reader.h"
#include "store/set_aside.h"
#include "validator/commit/replay.h"
#include "validator/recovery/drafter.h"
#include "validator/recovery/log_tail.h"

namespace pledger::validator {

// The certificate of an archive that is left out still counts, so that the act declares its loss.
Result<std::vector<Offer>> Drafter::hear_archives_and_relays() {
  std::vector<Offer> offers;
  for (const chain::Sources* sources : {&archives(), &inquiry_.relays}) {
    for (const auto& source : *sources) {
      const auto newest = newest_certificate_of(*source);
      if (!newest && is_left_out(*source)) continue;
      if (!newest && sources == &inquiry_.relays) return fail(newest.error());
      if (!newest) {
        return fail("no_archive",
                    fmt::format("the archive {0} may have seals that no validator has, and does "
                                "not answer ({1}). Start it, or add --without {0}",
                                source->name(), newest.error().message));
      }
      if (!*newest) continue;
      const Result<> is_understood = consider_shown(**newest, source->name());
      if (is_left_out(*source)) continue;
      PLEDGER_TRY(is_understood);
      if (check_past_certificate(known(), **newest)) offers.push_back({source, (*newest)->seal});
    }
  }
  return offers;
}

Result<> Drafter::add_validators_offers(std::vector<Offer>& offers) const {
  for (const auto& [id, testimony] : testimonies_) {
    const ledger::Certificate* newest = nullptr;
    for (const ledger::Certificate& one : testimony.certificates) {
      const bool holds =
          std::ranges::count(certificates_, one.seal, &ledger::Certificate::seal) > 0;
      if (holds && (newest == nullptr || store::is_newer(one.seal, newest->seal))) newest = &one;
    }
    if (newest == nullptr || (id != setup_.self && !inquiry_.feed_of)) continue;
    const auto source = id == setup_.self ? chain::open_disk("this validator", disk_)
                                          : inquiry_.feed_of(known(), id);
    PLEDGER_TRY(source);
    offers.push_back({*source, newest->seal, /*is_validator=*/true});
  }
  return {};
}

// An archive may still be writing the last seals that it got. One that keeps growing follows a
// ledger that lives on, and the act then declares its newest seal lost.
Result<> Drafter::take_longest_chain() {
  constexpr int kMostRounds = 3;
  chain::Sources sources;
  for (int round = 0;; ++round) {
    const size_t heard_before = certificates_.size();
    auto offers = hear_archives_and_relays();
    PLEDGER_TRY(offers);
    if (round == kMostRounds || (round > 0 && certificates_.size() == heard_before)) break;
    const bool has_outsiders = !offers->empty();
    PLEDGER_TRY(add_validators_offers(*offers));
    offers = agreeing_offers(known(), std::move(*offers));
    PLEDGER_TRY(offers);
    sources.clear();
    for (const Offer& offer : *offers) sources.push_back(offer.source);
    if (!offers->empty()) PLEDGER_TRY(take_chain_to(offers->front().seal, sources));
    if (!has_outsiders) break;
    std::this_thread::sleep_for(inquiry_.time_to_settle);
  }
  return take_segments(disk_, ledger::coded_history_of(ledger().sealed_fields()), sources);
}

// An archive writes only certified seals. If its storage has lost the newest, it has no certificate
// of them to show, but it does not say that it ends before them.
Result<> Drafter::note_what_archives_have_lost() {
  const ledger::SealNumber next = ledger().head().number + 1;
  for (const auto& source : archives()) {
    const auto found = source->headers(next, 1);
    if (found) continue;
    if (found.error().code == "unavailable") {
      findings_.unkept = std::max(findings_.unkept, next);
    } else if (!is_left_out(*source)) {
      return fail(found.error());
    }
  }
  return {};
}

Result<> Drafter::take_chain_to(const ledger::SealVote& newest, const chain::Sources& sources) {
  if (is_kept({newest})) return {};
  const auto take = [&] {
    return take_chain(disk_, *storage_.ledger, setup_.genesis->charter, known(), sources,
                      newest.number);
  };
  auto shortfall = take();
  PLEDGER_TRY(shortfall);
  const auto own_hash = archive().header(newest.number).map([](auto one) { return hash_of(one); });
  const bool has_other_seals = own_hash.value_or(newest.hash) != newest.hash ||
                               (*shortfall && (*shortfall)->code == chain::kOtherHistory);
  // Only seals with no certificate give way.
  const auto saved = storage_.certificates->newest().value_or(ledger::Certificate{{.number = 1}});
  const auto certified = std::max(saved.seal.number, newest_kept().value_or(saved).seal.number);
  if (has_other_seals && certified < ledger().head().number) {
    PLEDGER_TRY(set_aside_after(certified));
    PLEDGER_TRY(take());
  }
  PLEDGER_TRY(open());
  if (const auto taken = storage_.certificates->newest()) consider(*taken, setup_.self);
  return {};
}

Result<> Drafter::set_aside_after(ledger::SealNumber last) {
  storage_ = {};
  PLEDGER_TRY(store::set_seals_aside(disk_, "uncertified.", last));
  return open();
}

Result<std::vector<ledger::Record>> Drafter::records_in(ledger::SealNumber number) const {
  return archive().read(number).and_then(ledger::read_seal).and_then(ledger::records_of);
}

// A log then makes them again, as far as they were good.
Result<> Drafter::drop_own_bad_seals() {
  const auto certificate = newest_kept();
  PLEDGER_TRY(certificate);
  const ledger::SealNumber head = ledger().head().number;
  ledger::SealNumber good = certificate->seal.number;
  const bool has_rival = std::ranges::any_of(certificates_, [&](const ledger::Certificate& one) {
    return store::is_newer(one.seal, certificate->seal) && one.seal.number <= head;
  });
  for (; good < head && !has_rival; ++good) {
    const auto records = records_in(good + 1);
    PLEDGER_TRY(records);
    findings_.met_bad_proof = !are_proofs_sound(known().ledger(), *records, verifier_);
    if (findings_.met_bad_proof) break;
  }
  return good == head ? Result<>{} : set_aside_after(good);
}

}  // namespace pledger::validator
