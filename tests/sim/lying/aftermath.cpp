#include "sim/lying/aftermath.h"

#include "audit/audit.h"
#include "sim/relay.h"
#include "store/certificate_store.h"
#include "store/names.h"
#include "validator/recovery/new_epoch.h"
#include "validator/testing/recovering.h"

namespace pledger::sim {
namespace {

constexpr Duration kGoOnWithin = 20s;
constexpr Duration kChangeEndsWithin = 60s;
// For each to compare its seals with every peer's.
constexpr Duration kForkIsFoundWithin = 5s;

constexpr const char* kStillCommits = "still_commits";

class Aftermath {
 public:
  explicit Aftermath(Stage& stage) : stage_(stage) {}

  void settle() {
    // As leader it could mislead its replacement for ever, and so keep that change from ending.
    const bool lies_on = !stage_.replaces_liar && stage_.world.dice.one_in(2);
    if (!lies_on) stage_.stop_liar();
    stage_.has_load = false;
    const bool is_removed = remove_liar(true);
    oracle_.check();
    if (has_split()) judge_split();
    if (!is_removed || has_split_) {
      stage_.require(has_split_ || (lies_on && stage_.has_liar_led()), Promise::rest_go_on,
                     "they have one history and stall");
      if (report_.violations.empty()) mend();
    }
    if (report_.violations.empty()) close_books();
  }

 private:
  bool has_split() {
    const auto differs = [&](ValidatorId id) {
      return validators_.status(id).order.differs_from_leader;
    };
    return has_split_ =
               has_split_ || oracle_.has_split() || std::ranges::any_of(stage_.sound(), differs);
  }

  bool remove_liar(bool ends_at_split) {
    const ValidatorIds voters = stage_.ask_for_removal();
    const auto has_followed = [&](ValidatorId id) {
      const validator::Status status = validators_.status(id);
      return !status.change && status.validators->members() == voters;
    };
    const auto is_done = [&] {
      return stage_.are_ready(voters) && std::ranges::all_of(voters, has_followed);
    };
    const Duration limit =
        ledger::is_coded_among(stage_.world.founding.founders()) ? kChangeEndsWithin : kGoOnWithin;
    for (Duration waited{}; !stage_.wait_until(is_done, 1s); waited += 1s) {
      oracle_.read_disks();
      if (waited >= limit || (ends_at_split && has_split())) return false;
      if (!ends_at_split) replace_disks_of_misled();
      stage_.ask_for_removal();
    }
    return stage_.go_on(voters, kGoOnWithin);
  }

  Result<audit::Report> audit_of(const ValidatorIds& ids) {
    std::deque<store::MemoryFileSystem> images;
    std::vector<audit::Copy> copies;
    for (const ValidatorId id : ids) {
      copies.push_back({fmt::format("v{}", id), &images.emplace_back(validators_.disk(id))});
    }
    store::MemoryFileSystem scratch;
    return audit::audit(
        validators_.genesis(), copies, proof::MockVerifier(proof::CpuCost{}),
        [](auto&&...) { return Result<>{}; }, scratch);
  }

  void judge_split() {
    report_[Count::split_histories] = 1;
    stage_.pass(kForkIsFoundWithin);
    oracle_.check();
    report_[Count::rivals] = oracle_.has_rivals();
    if (oracle_.has_only_even_sound_sets()) {
      stage_.require(!oracle_.has_rivals(), Promise::no_rivals, "two histories have majorities");
      stage_.require(stage_.has_liar_led(), Promise::one_history, "a follower has split them");
    }
    judge_evidence();
  }

  void judge_evidence() {
    std::vector<ledger::SealHash> certified;
    for (const ValidatorId id : stage_.sound()) {
      store::FileSystem& disk = validators_.disk(id);
      if (const auto saved = store::CertificateStore::open(disk).value()->newest())
        certified.push_back(saved->seal.hash);
      const auto rivals = read_whole(disk, store::kRivalsName).and_then(ledger::decode_rivals);
      auto named = rivals.and_then(
          std::bind_front(ledger::check_rivals, *validators_.status(id).validators));
      if (!named) continue;
      is_forked_ = true;
      // Those of different voters need have no signer in common. The audit must still find it.
      if (named->empty() &&
          rivals->one.certificate.seal.electorate != rivals->other.certificate.seal.electorate)
        continue;
      const bool names_excused =
          std::erase_if(*named, std::bind_front(&Oracle::is_excused, &oracle_)) > 0;
      stage_.require(*named == ValidatorIds{stage_.liar()} || (names_excused && named->empty()),
                     Promise::rivals_name_liar,
                     fmt::format("v{} blames [{}]", id, fmt::join(*named, ",")));
    }
    is_forked_ |= !oracle_.are_on_one_chain(certified);
    if (!is_forked_) return;
    report_[Count::proven_forks] = 1;
    const auto verdict = audit_of(stage_.sound());
    if (!stage_.require(!verdict, Promise::audit_is_right, "the audit passes a fork")) return;
    const std::string& text = verdict.error().message;
    stage_.require(verdict.error().code == "forked", Promise::audit_is_right, text);
    for (const ValidatorId id : validators_.all()) {
      const bool is_named = text.find(fmt::format("validator {} (", id)) != std::string::npos;
      stage_.require(is_named == (id == stage_.liar()) ||
                         (is_named ? oracle_.is_excused(id) : report_[Count::spoiled_disks] > 0),
                     Promise::rivals_name_liar, text);
    }
  }

  // It says that no peer agrees with it, while one that is ready has gone further.
  bool is_left_behind(const validator::Status& status) const {
    const auto is_ahead = [&](ValidatorId id) {
      return stage_.are_ready({id}) && validators_.status(id).certified > status.seal;
    };
    return status.problem.value_or("").starts_with("no peer's replay") &&
           std::ranges::any_of(stage_.sound(), is_ahead);
  }

  void replace_disks_of_misled() {
    for (const ValidatorId id : stage_.sound()) {
      const validator::Status status = validators_.status(id);
      if (!status.has_diverged && !status.order.differs_from_leader && !is_left_behind(status))
        continue;
      stage_.require(replaced_.insert(id).second, Promise::rest_go_on,
                     fmt::format("v{} is misled again on a new disk, with the liar gone", id));
      validators_.stop(id, false);
      oracle_.excuse(id);
      validators_.disk(id) = {};
      validators_.start(id);
    }
  }

  bool do_some_commit() {
    stage_.pass(3s);
    ValidatorIds ready = stage_.sound();
    std::erase_if(ready, [&](ValidatorId id) { return !stage_.are_ready({id}); });
    return !ready.empty() && stage_.go_on({ready.front()}, 3s);
  }

  // The runbook's "A lying leader", "Two histories" and "A leaked validator key".
  void mend() {
    if (recover_if_stopped()) return;
    stage_.stop_liar();
    if (recover_if_stopped()) return;
    stage_.require(remove_liar(false), Promise::rest_go_on, "new disks do not help the misled");
  }

  bool recover_if_stopped() {
    if (!is_forked_ && do_some_commit()) return false;
    if (has_split()) judge_split();
    const ValidatorIds survivors = stage_.sound();
    auto act = draft(survivors);
    if (!act && act.error().code == kStillCommits) return false;
    // With the liar's help, the others may have gone on during the draft. So it is blocked first.
    if (act && is_stale(survivors, *act)) {
      stage_.stop_liar();
      for (const ValidatorId id : survivors) validators_.start(id);
      stage_.pass(3s);
      act = draft(survivors);
      if (!act && act.error().code == kStillCommits) return false;
    }
    const Result<> done = act.and_then(std::bind_front(&Aftermath::install, this, survivors));
    if (!done) stage_.require(false, Promise::rest_go_on, "no recovery: " + done.error().message);
    ++report_[Count::recoveries];
    return true;
  }

  bool is_stale(const ValidatorIds& survivors, const validator::RecoveryAct& draft) {
    const validator::RecoveryAct act = enacted(validators_, draft);
    validator::Testimonies testimonies;
    for (const ValidatorId id : survivors) {
      testimonies[id] =
          validator::testimony_of(validators_.disk(id), stage_.world.founding.id, UINT64_MAX)
              .value();
    }
    const auto founders = ledger::ValidatorSet::of_founders(validators_.genesis().charter);
    return !check_not_stale(*advanced(founders, act.updates), act, testimonies);
  }

  Result<> install(const ValidatorIds& survivors, const validator::RecoveryAct& act) {
    const ValidatorIds voters = act.link().update.voters;
    oracle_.allow_voters(voters);
    oracle_.learn(act.tail);
    stage_.world.trace("the act keeps seal {}, and drops certified seal {}",
                       act.terms().kept.number, act.findings.unkept);
    for (const ValidatorId id : survivors) {
      validators_.stop(id, false);
      oracle_.excuse(id);
      PLEDGER_TRY(install_at(validators_, id, enacted(validators_, act)));
    }
    stage_.callers.read_afresh();
    for (const ValidatorId id : voters) validators_.start(id);
    ValidatorIds installed_once = voters;
    const auto heed_statuses = [&] {
      std::erase_if(installed_once, [&](ValidatorId id) { return install_again_if_told(id, act); });
    };
    if (stage_.go_on(voters, kChangeEndsWithin, heed_statuses)) return {};
    return fail("stalled", "the act does not help");
  }

  bool install_again_if_told(ValidatorId id, const validator::RecoveryAct& act) {
    if (!validators_.status(id).problem.value_or("").ends_with("again with --accept-loss"))
      return false;
    stage_.world.trace("the act is installed again at v{}", id);
    validators_.stop(id, false);
    oracle_.excuse(id);
    const Result<> installed = install_at(validators_, id, enacted(validators_, act), {}, true);
    validators_.start(id);
    return stage_.require(installed.has_value(), Promise::rest_go_on, "no second installation");
  }

  Result<validator::Testimonies> hear_witnesses(ValidatorId drafter,
                                                const ledger::ValidatorSet& set,
                                                const ValidatorIds& witnesses,
                                                order::Index sealed) {
    const crypto::Signer signer(validators_.secrets(drafter).signer);
    validator::Testimonies testimonies;
    for (const ValidatorId id : witnesses) {
      if (!validators_.is_up(id)) continue;
      const auto response = std::make_shared<wallet::Response>();
      validators_.node(id).handle(
          validator::testimony_request(set, signer, id, sealed),
          [=](const net::HttpReply& reply) { *response = response_of(reply); });
      stage_.wait_until([&] { return response->status != wallet::Response::kNone; }, kGoOnWithin);
      if (response->status != wallet::Response::kOk) {
        return fail(
            response->status == validator::kStillCommitsStatus ? kStillCommits : "no_testimony",
            fmt::format("v{} answers {}", id, response->status));
      }
      testimonies[id] = validator::decode_testimony(response->body).value();
    }
    return testimonies;
  }

  // Where the most is certified, and else at the next.
  Result<validator::RecoveryAct> draft(ValidatorIds drafters) {
    std::ranges::stable_sort(drafters, std::greater(),
                             [&](ValidatorId id) { return stage_.callers.last_read(id).number; });
    const bool may_have_rivals = !oracle_.has_only_even_sound_sets();
    Result<validator::RecoveryAct> act;
    for (const ValidatorId id : drafters) {
      const ledger::SharedSet set = validators_.status(id).validators;
      validator::Inquiry inquiry{std::bind_front(&Aftermath::hear_witnesses, this, id)};
      if (set->is_member(stage_.liar())) inquiry.without = {set->ever()[stage_.liar()].info.name};
      validators_.keep_known_set(id);
      validators_.stop(id, false);
      oracle_.excuse(id);
      act = draft_at(validators_, id, inquiry);
      oracle_.read_disks();
      report_[Count::rivals] |= uint64_t{may_have_rivals && oracle_.has_rivals()};
      // The command refuses such an act unless it is told to accept the loss.
      if (act && act->findings.unkept != 0 && report_[Count::rivals] == 0)
        act = fail("draft_elsewhere", "it drops a certified seal");
      if (act) break;
      validators_.start(id);
      if (act.error().code != "draft_elsewhere") break;
    }
    return act;
  }

  void close_books() {
    stage_.pass(1s);
    oracle_.check();
    ValidatorIds voters = stage_.sound();
    std::erase_if(voters, [&](ValidatorId id) { return !stage_.are_ready({id}); });
    const ledger::SealHash head = hash_of(stage_.callers.last_read(voters.front()));
    if (report_[Count::rivals] == 0) oracle_.require_served_seals_in(head);
    const bool is_leader_sure = report_[Count::faults] == 0 || oracle_.has_only_even_sound_sets();
    if (!stage_.has_liar_led() && is_leader_sure) oracle_.require_commits_in(head);
    const auto verdict = audit_of(voters);
    stage_.require(verdict.has_value(), Promise::audit_is_right,
                   verdict ? "" : verdict.error().message);
    report_[Count::seals] = verdict ? verdict->seals : 0;
  }

  Stage& stage_;
  Validators& validators_ = stage_.validators;
  Oracle& oracle_ = stage_.oracle;
  Report& report_ = stage_.world.report;
  std::set<ValidatorId> replaced_;
  bool has_split_ = false;
  bool is_forked_ = false;  // Sound validators hold certificates of two histories.
};

}  // namespace

void settle_after_liar(Stage& stage) { Aftermath(stage).settle(); }

}  // namespace pledger::sim
