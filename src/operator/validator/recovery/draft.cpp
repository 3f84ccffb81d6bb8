#include "validator/recovery/draft.h"

#include <fmt/format.h>

#include "store/identity.h"
#include "validator/commit/replay.h"
#include "validator/recovery/drafter.h"
#include "validator/recovery/new_epoch.h"
#include "validator/recovery/stale_act.h"

namespace pledger::validator {

Result<RecoveryAct> Drafter::draft() {
  PLEDGER_TRY(open_in_own_epoch());
  PLEDGER_TRY(hear_witnesses());
  PLEDGER_TRY(take_longest_chain());
  PLEDGER_TRY(drop_own_bad_seals());
  findings_.newest_entry = point_of(ledger().head());
  const Testimonies as_given = testimonies_;
  PLEDGER_TRY(replay_best_log());
  note_seen_requests(as_given);
  PLEDGER_TRY(note_what_archives_have_lost());
  return write_act();
}

Result<> Drafter::open() {
  storage_ = {};
  return open_storage(disk_, setup_, setup_.validators, verifier_).map([&](Storage&& opened) {
    storage_ = std::move(opened);
    for (const ledger::SharedSet& set : {storage_.epoch, storage_.validators}) {
      if (set->version() > known().version()) setup_.validators = set;
    }
  });
}

void Drafter::learn_from_archives() {
  for (const auto& source : archives()) {
    if (const auto updates = source->updates())
      setup_.validators = after_hearing(setup_.validators, *updates, setup_.grounds);
  }
}

Result<> Drafter::open_in_own_epoch() {
  if (!setup_.validators)
    setup_.validators = ledger::ValidatorSet::of_founders(setup_.genesis->charter);
  learn_from_archives();
  newest_epoch_ = known().epoch();
  PLEDGER_TRY(pass_over_stale_act());
  Result<> opened = open();
  for (; !opened && opened.error().code == kNeedsRecoveryAct; opened = open())
    setup_.validators = known().as_of(known().last_recovery()->update.number);
  newest_epoch_ = std::max(newest_epoch_, known().epoch());
  if (!opened || known().is_member(setup_.self)) return opened;
  return fail("not_a_validator", "this validator has been removed; draft the act at another");
}

// A blank disk would enter the epoch of any act that it has heard of. But if that epoch has
// certified nothing, and its act leaves out seals of an archive, the new act must go on from those.
Result<> Drafter::pass_over_stale_act() {
  if (known().epoch() == 0) return {};
  const auto identity = store::load_identity(disk_, known().ledger());
  const auto own_epoch = epoch_of_disk(disk_);
  PLEDGER_TRY(identity);
  PLEDGER_TRY(own_epoch);
  if (*own_epoch < known().epoch() && !identity->blank) return {};  // It opens in its own epoch.
  const ledger::SharedSet before = known().as_of(known().last_recovery()->update.number);
  std::vector<ledger::Certificate> certificates = inquiry_.shown;
  std::optional<std::string> holder;
  for (const auto& source : archives()) {
    const auto newest = newest_certificate_of(*source).value_or(std::nullopt);
    if (!newest) continue;
    certificates.push_back(*newest);
    if (!is_left_out(*source) && newest->seal.electorate.epoch == before->epoch() &&
        !check_past_certificate(known(), *newest) && may_be_genuine(known(), *newest, {})) {
      holder = source->name();
    }
  }
  if (!holder) return {};
  ledger::ValidatorIds witnesses = known().members();
  std::erase_if(witnesses, [this](ValidatorId id) { return is_named(inquiry_.without, id); });
  const auto testimonies = ask(witnesses, UINT64_MAX);
  PLEDGER_TRY(testimonies);
  for (const auto& [id, testimony] : *testimonies)
    std::ranges::copy(testimony.certificates, std::back_inserter(certificates));
  const auto shows_effect = [this](const ledger::Certificate& one) {
    return one.seal.electorate.epoch == known().epoch() && check_past_certificate(known(), one);
  };
  if (std::ranges::any_of(certificates, shows_effect)) return {};
  if (*own_epoch >= known().epoch()) {
    return fail(
        "draft_elsewhere",
        fmt::format("the archive {0} has seals that the act of epoch {1} leaves out, and this "
                    "disk has begun from that act. To keep them, move this validator's "
                    "`data` away and draft again. To give them up, add --without {0}",
                    *holder, known().epoch()));
  }
  setup_.validators = before;
  learn_from_archives();
  return {};
}

Result<> Drafter::check_names() const {
  for (const auto* names : {&inquiry_.without, &inquiry_.returning}) {
    for (const std::string& name : *names) {
      const auto is_that = [&](ValidatorId id) { return id != setup_.self && name_of(id) == name; };
      const bool is_archive = names == &inquiry_.without &&
                              std::ranges::count(archives(), name, &chain::Source::name) > 0;
      if (!is_archive && std::ranges::none_of(known().members(), is_that)) {
        return fail("no_validator", "no other validator is named " + name);
      }
    }
  }
  return {};
}

Result<Testimonies> Drafter::ask(ledger::ValidatorIds witnesses, order::Index sealed) const {
  const bool asks_self = std::erase(witnesses, setup_.self) > 0;
  auto testimonies = inquiry_.ask(known(), witnesses, sealed);
  if (!testimonies || !asks_self) return testimonies;
  auto own = testimony_of(disk_, known().ledger(), sealed);
  PLEDGER_TRY(own);
  testimonies->emplace(setup_.self, std::move(*own));
  return testimonies;
}

// Bodies are large, so only the log that is chosen later comes with them.
Result<> Drafter::hear_witnesses() {
  PLEDGER_TRY(check_names());
  ledger::ValidatorIds witnesses;
  for (const ValidatorId id : known().members())
    (is_named(inquiry_.without, id) ? findings_.distrusted : witnesses).push_back(id);
  auto testimonies = ask(witnesses, UINT64_MAX);
  PLEDGER_TRY(testimonies);
  testimonies_ = std::move(*testimonies);

  for (const ledger::Certificate& one : inquiry_.shown)
    PLEDGER_TRY(consider_shown(one, "a wallet"));
  for (auto& [id, testimony] : testimonies_) {
    for (const ledger::Certificate& one : testimony.certificates) consider(one, id);
    testimony.blank |= testimony.epoch != known().epoch();
  }
  return {};
}

Result<> Drafter::consider_shown(const ledger::Certificate& one, const std::string& shower) {
  if (consider(one, std::nullopt) || one.seal.electorate.since <= known().version()) return {};
  return fail("draft_elsewhere",
              fmt::format("{} shows a certificate of seal {} by validators that this one does not "
                          "know. Draft the act at one that knows them, or leave that out",
                          shower, one.seal.number));
}

bool Drafter::consider(const ledger::Certificate& one, std::optional<ValidatorId> witness) {
  if (std::ranges::count(certificates_, one.seal, &ledger::Certificate::seal) > 0) return true;
  const bool is_of_known_history = check_past_certificate(known(), one).has_value();
  if (!is_of_known_history && !may_be_genuine(known(), one, witness)) return false;
  (is_of_known_history ? certificates_ : of_other_histories_).push_back(one);
  std::ranges::sort(certificates_, store::is_newer, &ledger::Certificate::seal);
  return true;
}

bool Drafter::is_kept(const ledger::Certificate& certificate) const {
  const auto header = archive().header(certificate.seal.number);
  return header && header->number <= ledger().head().number &&
         hash_of(*header) == certificate.seal.hash;
}

Result<ledger::Certificate> Drafter::newest_kept() const {
  const auto found = std::ranges::find_if(certificates_, std::bind_front(&Drafter::is_kept, this));
  if (found != certificates_.end()) return *found;
  return fail("draft_elsewhere",
              "none of this validator's seals has a certificate; draft the act at another");
}

Result<RecoveryAct> draft_recovery(store::FileSystem& disk, const Setup& setup,
                                   const proof::Verifier& verifier, const Inquiry& inquiry) {
  return Drafter(disk, setup, verifier, inquiry).draft();
}

}  // namespace pledger::validator
