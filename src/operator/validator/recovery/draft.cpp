#include "validator/recovery/draft.h"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "chain/disk_source.h"
#include "chain/reader.h"
#include "ledger/old_disks.h"
#include "store/set_aside.h"
#include "validator/commit/replay.h"
#include "validator/recovery/log_choice.h"
#include "validator/recovery/log_tail.h"
#include "validator/recovery/longest_chain.h"
#include "validator/recovery/stale_act.h"
#include "validator/storage.h"

namespace pledger::validator {
namespace {

class Drafter {
 public:
  Drafter(store::FileSystem& disk, Setup setup, const proof::Verifier& verifier,
          const Inquiry& inquiry)
      : disk_(disk), setup_(std::move(setup)), verifier_(verifier), inquiry_(inquiry) {}

  Result<RecoveryAct> draft() {
    PLEDGER_TRY(open_in_own_epoch());
    PLEDGER_TRY(hear_witnesses());
    PLEDGER_TRY(take_longest_chain());
    PLEDGER_TRY(drop_own_bad_seals());
    findings_.newest_entry = point_of(ledger().head());
    const Testimonies as_given = testimonies_;
    PLEDGER_TRY(replay_best_log());
    note_seen_requests(as_given);
    return write_act();
  }

 private:
  const ledger::ValidatorSet& known() const { return *setup_.validators; }
  ledger::Ledger& ledger() const { return storage_.ledger->ledger(); }
  store::Archive& archive() const { return storage_.ledger->archive(); }
  const std::string& name_of(ValidatorId id) const { return known().ever()[id].info.name; }
  bool is_named(const std::vector<std::string>& names, ValidatorId id) const {
    return std::ranges::count(names, name_of(id)) > 0;
  }

  const chain::Sources& archives() const { return setup_.policy.history.archives; }
  bool is_left_out(const chain::Source& source) const {
    return std::ranges::count(inquiry_.without, source.name()) > 0;
  }

  Result<> open() {
    storage_ = {};
    return open_storage(disk_, setup_, setup_.validators, verifier_).map([&](Storage&& opened) {
      storage_ = std::move(opened);
      for (const ledger::SharedSet& set : {storage_.epoch, storage_.validators}) {
        if (set->version() > known().version()) setup_.validators = set;
      }
    });
  }

  Result<> open_in_own_epoch() {
    if (!setup_.validators)
      setup_.validators = ledger::ValidatorSet::of_founders(setup_.genesis->charter);
    for (const auto& source : archives()) {
      if (const auto updates = source->updates())
        setup_.validators = after_hearing(setup_.validators, *updates, setup_.grounds);
    }
    newest_epoch_ = known().epoch();
    Result<> opened = open();
    for (; !opened && opened.error().code == kNeedsRecoveryAct; opened = open())
      setup_.validators = known().as_of(known().last_recovery()->update.number);
    newest_epoch_ = std::max(newest_epoch_, known().epoch());
    if (!opened || known().is_member(setup_.self)) return opened;
    return fail("not_a_validator", "this validator has been removed; draft the act at another");
  }

  Result<> check_names() const {
    for (const auto* names : {&inquiry_.without, &inquiry_.returning}) {
      for (const std::string& name : *names) {
        const auto is_that = [&](ValidatorId id) {
          return id != setup_.self && name_of(id) == name;
        };
        const bool is_archive = names == &inquiry_.without &&
                                std::ranges::count(archives(), name, &chain::Source::name) > 0;
        if (!is_archive && std::ranges::none_of(known().members(), is_that)) {
          return fail("no_validator", "no other validator is named " + name);
        }
      }
    }
    return {};
  }

  Result<Testimonies> ask(ledger::ValidatorIds witnesses, order::Index sealed) const {
    const bool asks_self = std::erase(witnesses, setup_.self) > 0;
    auto testimonies = inquiry_.ask(known(), witnesses, sealed);
    if (!testimonies || !asks_self) return testimonies;
    auto own = testimony_of(disk_, known().ledger(), sealed);
    PLEDGER_TRY(own);
    testimonies->emplace(setup_.self, std::move(*own));
    return testimonies;
  }

  // Bodies are large, so only the log that is chosen later comes with them.
  Result<> hear_witnesses() {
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

  Result<> consider_shown(const ledger::Certificate& one, const std::string& shower) {
    if (consider(one, std::nullopt) || one.seal.electorate.since <= known().version()) return {};
    return fail(
        "draft_elsewhere",
        fmt::format("{} shows a certificate of seal {} by validators that this one does not "
                    "know. Draft the act at one that knows them, or leave that out",
                    shower, one.seal.number));
  }

  // The certificate of an archive that is left out still counts, so that the act declares its loss.
  Result<std::vector<Offer>> hear_archives_and_relays() {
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

  Result<> add_validators_offers(std::vector<Offer>& offers) const {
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
  Result<> take_longest_chain() {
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

  Result<> take_chain_to(const ledger::SealVote& newest, const chain::Sources& sources) {
    if (is_kept({newest})) return {};
    const auto take = [&] {
      return take_chain(disk_, *storage_.ledger, setup_.genesis->charter, known(), sources,
                        newest.number);
    };
    auto shortfall = take();
    PLEDGER_TRY(shortfall);
    const auto own_hash =
        archive().header(newest.number).map([](auto one) { return hash_of(one); });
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

  Result<> set_aside_after(ledger::SealNumber last) {
    storage_ = {};
    PLEDGER_TRY(store::set_seals_aside(disk_, "uncertified.", last));
    return open();
  }

  // Says whether it counts.
  bool consider(const ledger::Certificate& one, std::optional<ValidatorId> witness) {
    if (std::ranges::count(certificates_, one.seal, &ledger::Certificate::seal) > 0) return true;
    const bool is_of_known_history = check_past_certificate(known(), one).has_value();
    if (!is_of_known_history && !may_be_genuine(known(), one, witness)) return false;
    (is_of_known_history ? certificates_ : of_other_histories_).push_back(one);
    std::ranges::sort(certificates_, store::is_newer, &ledger::Certificate::seal);
    return true;
  }

  bool is_kept(const ledger::Certificate& certificate) const {
    const auto header = archive().header(certificate.seal.number);
    return header && header->number <= ledger().head().number &&
           hash_of(*header) == certificate.seal.hash;
  }

  Result<ledger::Certificate> newest_kept() const {
    const auto found =
        std::ranges::find_if(certificates_, std::bind_front(&Drafter::is_kept, this));
    if (found != certificates_.end()) return *found;
    return fail("draft_elsewhere",
                "none of this validator's seals has a certificate; draft the act at another");
  }

  Result<std::vector<ledger::Record>> records_in(ledger::SealNumber number) const {
    return archive().read(number).and_then(ledger::read_seal).and_then(ledger::records_of);
  }

  // A log then makes them again, as far as they were good.
  Result<> drop_own_bad_seals() {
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

  // A request that the act drops is excused only at the witness that showed it. Otherwise a liar
  // could show a true commit in a log that loses, and so silence its sound holders when they
  // return.
  void note_seen_requests(const Testimonies& logs) {
    std::set<EntryHash> hashes = kept_requests_;
    for (const auto& [id, log] : logs) {
      if (log.blank) continue;
      for (const EntryHash& hash : requests_after(findings_.newest_entry, log)) {
        if (!kept_requests_.contains(hash)) hashes.insert(dropped_at(id, hash));
      }
    }
    findings_.later_requests.assign(hashes.begin(), hashes.end());
  }

  Result<bool> replay(ValidatorId holder, const Testimony& log) {
    kept_requests_ = requests_after(findings_.newest_entry, log);
    return replay_log_tail(setup_, verifier_, storage_.ledger,
                           {holder, log, testimonies_.at(setup_.self), inquiry_.unix_time_ms});
  }

  Result<> replay_best_log() {
    const order::Point head = point_of(ledger().head());
    const LogChoice choice = choose_log(known(), testimonies_, head);
    const ValidatorId holder = choice.holder.value_or(setup_.self);
    const Testimony* best = choice.holder ? &testimonies_.at(holder) : nullptr;
    if (best != nullptr && best->base.index > head.index) {
      return fail("draft_elsewhere",
                  fmt::format("this validator is too far behind; draft the act at {0}. If its log "
                              "is a lie, add --without {0}",
                              name_of(holder)));
    }
    findings_.disputed = choice.opponents.empty() ? std::nullopt : std::optional(name_of(holder));
    count_logs(best, head);
    if (best == nullptr) return {};
    auto whole = ask({holder}, head.index);
    PLEDGER_TRY(whole);
    Testimony& log = (*whole)[holder];
    const bool is_same = log.passes_through(head) && log.passes_through(best->last()) &&
                         !first_difference(log, *best, head.index);
    const Result<bool> is_whole =
        is_same ? replay(holder, log) : fail(kLogIsNotWhole, "it has changed");
    if (!is_whole && is_whole.error().code == kLogIsNotWhole) {
      return fail("no_testimony",
                  fmt::format("{0} has not given its whole log, since {1}. Try again, or add "
                              "--without {0}",
                              name_of(holder), is_whole.error().message));
    }
    if (!is_whole && is_whole.error().code == kLogIsFalse) {
      // It may be a sound log of the other side, which shares only a term and an index with this.
      if (has_met_fork() && holder != setup_.self) {
        testimonies_.at(holder).entries.clear();
        testimonies_.at(holder).base = {};
        return replay_best_log();
      }
      return fail(kLogIsFalse, fmt::format("the log of {0} is refused, since {1}. If it is a lie, "
                                           "add --without {0}",
                                           name_of(holder), is_whole.error().message));
    }
    PLEDGER_TRY(is_whole);
    findings_.met_bad_proof |= !*is_whole;
    return have_others_gone_on() ? keep_only_committed(holder, std::move(log), head.index)
                                 : Result<>();
  }

  bool has_met_fork() const {
    return std::ranges::any_of(certificates_, [this](const ledger::Certificate& one) {
      return one.seal.number >= archive().first() && one.seal.number <= ledger().head().number &&
             !is_kept(one);
    });
  }

  bool have_others_gone_on() const {
    return findings_.could_all_miss_a_commit() && !is_kept(certificates_.front());
  }

  // The log's end may never have committed, and then the others have given its positions, which are
  // also payments' ids, to other records.
  Result<> keep_only_committed(ValidatorId holder, Testimony log, order::Index sealed) {
    const auto certified = newest_kept().and_then(
        [this](const ledger::Certificate& one) { return archive().header(one.seal.number); });
    PLEDGER_TRY(certified);
    const size_t committed = std::max(sealed, point_of(*certified).index) - log.base.index;
    log.entries.resize(std::min(log.entries.size(), committed));
    PLEDGER_TRY(open());
    return replay(holder, log).map([](bool) {});
  }

  void count_logs(const Testimony* best, order::Point head) {
    findings_.voters = known().voters().size();
    findings_.logs = findings_.other_logs = 0;
    // A disk that `init` has just made is not blank, and yet has none of the ledger.
    const auto has_voted = [](const auto& one) {
      return !one.second.blank && one.second.last().term > 0;
    };
    if (std::ranges::none_of(testimonies_, has_voted)) return;
    for (const auto& [id, log] : testimonies_) {
      if (log.blank || known().phase_of(id) != ledger::Phase::voting) continue;
      ++findings_.logs;
      const order::Point last = log.last();
      findings_.other_logs +=
          best != nullptr && last.index >= best->base.index
              ? !best->passes_through(last) || first_difference(*best, log, head.index).has_value()
              : order::is_behind(head, last);
    }
  }

  Result<std::vector<crypto::SignerKey>> governors_before(
      std::span<const ledger::SealFiles> tail) const {
    for (const ledger::SealFiles& files : tail) {
      const auto seal = ledger::read_seal(files);
      PLEDGER_TRY(seal);
      if (auto keys = ledger::governors_before(seal->scan.changes, seal->detail)) return *keys;
    }
    return governor_keys(ledger().sealed_fields());
  }

  // The drafter stays even if it is leaving, since its disk may be the only one with the ledger.
  bool stays(ValidatorId id) const {
    return known().is_member(id) &&
           (known().phase_of(id) != ledger::Phase::leaving || id == setup_.self);
  }

  Result<> check_keeps_drafter(const ledger::SetUpdate& update,
                               const ledger::ValidatorSet& before) const {
    const crypto::SignerKey& own = setup_.own_info().signer;
    const auto is_drafter = [&](const ledger::Joiner& one) { return one.info.signer == own; };
    if (before.find(own) || std::ranges::any_of(update.admitted, is_drafter)) return {};
    return fail("draft_elsewhere",
                "this validator's seals end before its own admission, so the act would leave out "
                "the disk that it is drafted from. Draft it at another, or --add this one");
  }

  ledger::SetUpdate successors_of(const ledger::ValidatorSet& set) const {
    ledger::SetUpdate update{set.version(), inquiry_.added};
    for (const ValidatorId id : set.members()) {
      if (!stays(id)) continue;
      if (testimonies_.contains(id)) update.voters.push_back(id);
      if (testimonies_.contains(id) || is_named(inquiry_.returning, id))
        update.members.push_back(id);
    }
    for (size_t added = 0; added < inquiry_.added.size(); ++added) {
      update.voters.push_back(update.members.emplace_back(set.ever().size() + added));
    }
    return update;
  }

  // An act ends every change that is under way.
  std::vector<std::string> lapsed_by(const ledger::SetUpdate& update,
                                     const ledger::ValidatorSet& before) const {
    const ledger::WantedValidators wanted(setup_.genesis->charter, ledger().sealed_fields());
    std::vector<std::string> names;
    for (const ValidatorId id : update.members) {
      if (id < before.ever().size() && !std::ranges::binary_search(wanted.ids(), id))
        names.push_back(before.ever()[id].info.name);
    }
    for (const ValidatorId id : wanted.ids()) {
      if (id >= before.ever().size()) names.push_back(wanted.ever()[id].info.name);
    }
    return names;
  }

  // How far that witness's disk is known to have come.
  ledger::SealNumber reached_by(ValidatorId id) const {
    if (id == setup_.self) return UINT64_MAX;
    ledger::SealNumber newest = 0;
    if (const Testimony& log = testimonies_.at(id); !log.blank) {
      for (const auto& one : log.certificates) newest = std::max(newest, one.seal.number);
    }
    return newest;
  }

  ShardsRead read_shards(ShardsToRead wanted) const {
    const auto own = wanted.extract(setup_.self);
    auto others = std::async(std::launch::async, inquiry_.read_shards, std::cref(known()), wanted);
    std::vector<SoundShard> sound;
    if (own) sound = sound_shards_of(disk_, setup_.self, own.mapped());
    ShardsRead found = others.get();
    found[setup_.self] = std::move(sound);
    return found;
  }

  HistoryCount count_history_under(const ledger::SetUpdate& update,
                                   ledger::SealNumber certified) const {
    HistoryAtHand history{.disk = disk_,
                          .seals = archive(),
                          .coded = ledger::coded_history_of(ledger().sealed_fields()),
                          .most_voters = known().most_voters(),
                          .returning = update.members.size() - update.voters.size(),
                          .only_here_through = certified,
                          .read_shards = std::bind_front(&Drafter::read_shards, this)};
    chain::Sources in_use = archives();
    std::erase_if(in_use, [this](const auto& source) { return is_left_out(*source); });
    history.is_archived = std::bind_front(gives_all, std::move(in_use), std::cref(known()));
    for (const auto& [id, log] : testimonies_) {
      if (!stays(id)) continue;
      history.holders.push_back({id, reached_by(id), log.shards});
      if (id != setup_.self && reached_by(id) > history.coded.through + 1)
        history.only_here_through = 0;
    }
    return count_history(history);
  }

  // One that needs a seal which cannot be decoded must itself fetch a snapshot.
  uint16_t count_vouchers(ledger::SealNumber out_of_reach) const {
    return std::ranges::count_if(testimonies_, [&](const auto& one) {
      const auto& [id, log] = one;
      return id == setup_.self || (known().phase_of(id) == ledger::Phase::voting && !log.blank &&
                                   reached_by(id) >= out_of_reach);
    });
  }

  Result<RecoveryAct> write_act() {
    const auto certificate = newest_kept();
    PLEDGER_TRY(certificate);
    RecoveryAct act{.findings = findings_};
    for (const ledger::Certificate& one : certificates_) {
      if (one.seal.number >= archive().first() && !is_kept(one)) {
        act.findings.unkept = std::max(act.findings.unkept, one.seal.number);
      }
    }
    for (const ledger::Certificate& one : of_other_histories_) {
      if (one.seal.electorate.epoch >= certificate->seal.electorate.epoch && !is_kept(one)) {
        act.findings.unkept = std::max(act.findings.unkept, one.seal.number);
      }
    }
    for (auto number = certificate->seal.number + 1; number <= ledger().head().number; ++number) {
      PLEDGER_TRY(archive().read(number).map([&](auto&& files) { act.tail.push_back(files); }));
    }
    const auto governors = governors_before(act.tail);
    PLEDGER_TRY(governors);
    const ledger::Fields& fields = ledger().sealed_fields();
    const ledger::SharedSet before = last_that_vouches(*certificate);
    const ledger::SetUpdate update = successors_of(*before);
    PLEDGER_TRY(check_successors(setup_.genesis->charter, *before, update));
    PLEDGER_TRY(check_keeps_drafter(update, *before));
    act.findings.lapsed = lapsed_by(update, *before);
    const HistoryCount history = count_history_under(update, certificate->seal.number);
    act.findings.out_of_reach = history.out_of_reach;
    act.findings.undecodable = history.undecodable;
    act.findings.only_whole = history.only_whole;
    act.findings.vouchers = count_vouchers(history.out_of_reach);
    const ledger::Epoch epoch = inquiry_.epoch.value_or(newest_epoch_ + 1);
    if (epoch <= newest_epoch_)
      return fail("bad_epoch", fmt::format("the ledger is in epoch {} already", newest_epoch_));
    const ledger::OldDisks old_disks{old_disks_of(*before, fields).chosen,
                                     ledger::largest_minority(update.voters.size())};
    const ledger::Recovery terms{
        .epoch = epoch,
        .kept = kept_seal(ledger().head()),
        .first_position = ledger::first_position_after(ledger().head().end, before->epoch(), epoch),
        .changes = count_changes(fields),
        .old_disks = old_disks.bound(),
        .roster = before->roster(),
        .certificate = *certificate,
        .governors = *governors};
    std::ranges::copy(before->updates_from(0), std::back_inserter(act.updates));
    act.updates.push_back({update, {}, ledger::EndorsedRecovery{terms}});
    return act;
  }

  // Voters that an update named and that have certified nothing yet are passed over.
  ledger::SharedSet last_that_vouches(const ledger::Certificate& certificate) const {
    ledger::SharedSet set = advanced(known().as_of(0), ledger().sealed_fields());
    const uint64_t since =
        std::max(certificate.seal.electorate.since, ledger::first_version_of(set->epoch()));
    while (electorate_of(*set).since > since) set = set->as_of(electorate_of(*set).since - 1);
    return set;
  }

  store::FileSystem& disk_;
  Setup setup_;
  const proof::Verifier& verifier_;
  const Inquiry& inquiry_;
  Storage storage_;
  Testimonies testimonies_;
  std::vector<ledger::Certificate> certificates_;  // That hold. The newest is first.
  // Of seals that an act has left out, or from voters that this disk does not know.
  std::vector<ledger::Certificate> of_other_histories_;
  ledger::Epoch newest_epoch_ = 0;     // That it has heard of.
  std::set<EntryHash> kept_requests_;  // Of the log that was replayed.
  Findings findings_;
};

}  // namespace

Result<RecoveryAct> draft_recovery(store::FileSystem& disk, const Setup& setup,
                                   const proof::Verifier& verifier, const Inquiry& inquiry) {
  return Drafter(disk, setup, verifier, inquiry).draft();
}

}  // namespace pledger::validator
