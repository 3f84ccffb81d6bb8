// The routes that only a hosted wallet has.
#include "consortium/agenda.h"
#include "consortium/api/public_view.h"
#include "host/joining.h"
#include "service/clerks/password.h"

namespace pledger::host {
namespace {

using nlohmann::json;
using service::Call;
using service::Context;

struct JoiningPlugin final : service::Plugin {
  JoiningPlugin(Invitations& invitations, Account::Ptr account)
      : invitations(invitations), account(std::move(account)) {}
  service::Routes routes() const override { return joining_routes(); }
  std::optional<Invitation> invitation() const { return invitations.find(account->label); }

  Invitations& invitations;
  const Account::Ptr account;
  const service::Slots slots{4};
};

// Hashes are compared, so that the time taken tells nothing about the seed.
Result<> check_sheet(const Context& context, std::string_view sheet) {
  const auto hash = [](const notes::Seed& seed) { return service::hash_token(export_seed(seed)); };
  if (notes::find_seed(sheet).map(hash) == hash(context.setup.seed)) return {};
  return fail("bad_credentials", "that is not the recovery code on this wallet's sheet");
}

// Null unless a bank has posted a proposal that admits this key.
json vote_on(const SealView& head, const notes::Address& address, uint64_t now_ms) {
  const consortium::PublicView view{head.fields, pool::state_of(head), now_ms};
  for (const consortium::OpenProposal& open : agenda_of(view)) {
    const auto* admit = std::get_if<consortium::Admit>(&open.proposal.measure);
    const auto is_ours = [&](const auto& firm) { return firm.keys.address == address; };
    if (admit == nullptr || std::ranges::none_of(admit->members, is_ours)) continue;
    // Checking them means building the act, and this only shows progress.
    const auto governors = consortium::governors_of(head.fields);
    const auto has_signed = [&](const consortium::Governor& governor) {
      return std::ranges::count(open.unchecked_endorsements, governor.key,
                                &ledger::Endorsement::governor) > 0;
    };
    return {{"signed", std::ranges::count_if(governors, has_signed)},
            {"needed", governors.size() / 2 + 1}};
  }
  return nullptr;
}

Result<> show_progress(Context& context, const Call::Ptr& call) {
  const auto head = current_seal(context);
  PLEDGER_TRY(head);
  const auto& plugin = context.plugins.get<JoiningPlugin>();
  const auto invitation = plugin.invitation();
  json progress{{"stage", stage_of(invitation, context.wallet.follower().self() != nullptr)}};
  if (invitation) progress["name"] = invitation->name;
  if (invitation && invitation->has_proved_sheet) {
    progress["fingerprint"] = fingerprint_of(consortium::enrolment_of(
        invitation->name, notes::Role::exporter, notes::spending_key(context.setup.seed)));
  }
  if (progress["stage"] != "confirmed") {
    call->reply(progress);
    return {};
  }
  return context.offload(
      context.setup.workers, plugin.slots, call,
      [head = *head, address = notes::address_of(plugin.account->key),
       now_ms = context.loop.unix_time_ms()] { return vote_on(*head, address, now_ms); },
      [call, progress](const json& vote) mutable {
        if (!vote.is_null()) progress.update({{"stage", "voting"}, {"vote", vote}});
        call->reply(progress);
        return Result<>();
      });
}

// The seed outranks every rule on approvals, so no clerk can have it once the sheet is safe.
Result<> show_sheet(Context& context, const Call::Ptr& call) {
  const auto& plugin = context.plugins.get<JoiningPlugin>();
  const auto invitation = plugin.invitation();
  PLEDGER_TRY(check_caught_up(context));
  if (!invitation || invitation->has_proved_sheet || context.wallet.follower().self() != nullptr)
    return fail("not_allowed", "the recovery sheet is shown only until it has been saved");
  call->reply({{"seed", notes::export_seed(context.setup.seed)},
               {"viewing_key", notes::export_viewing_key(plugin.account->key)}});
  return {};
}

Result<> prove_sheet(Context& context, const Call::Ptr& call) {
  service::Input body = body_of(*call);
  const std::string sheet = body.text("sheet");
  PLEDGER_TRY(body.check());
  PLEDGER_TRY(check_sheet(context, sheet));
  const auto& plugin = context.plugins.get<JoiningPlugin>();
  const auto note = [&invitations = plugin.invitations, label = plugin.account->label] {
    return invitations.change([&](Invitations::ByLabel& all) {
      if (all.contains(label)) all.at(label).has_proved_sheet = true;
      return Result<>();
    });
  };
  const auto answer = [call](const Result<>& noted) {
    return noted.map([&] { call->reply(json::object()); });
  };
  if (stage_of(plugin.invitation(), false) != "opened") return answer({});
  return context.offload(context.setup.workers, plugin.slots, call, note, answer);
}

Result<> reset_password(Context& context, const Call::Ptr& call) {
  service::Input body = body_of(*call);
  const std::string sheet = body.text("sheet");
  const std::string password = body.text("new_password");
  PLEDGER_TRY(body.check());
  if (const Result<> is_right = check_sheet(context, sheet); !is_right) {
    service::SecurityEvent failure = call->event(service::EventType::sign_in_failed);
    failure.method = "recovery_sheet";
    failure.reason = is_right.error().code;
    context.audit_trail.intake()->note(std::move(failure));
    return is_right;
  }
  PLEDGER_TRY(service::check_new_password(password));
  const auto reset = [&context, call](const std::string& hash) -> Result<> {
    PLEDGER_TRY(check_caught_up(context));
    PLEDGER_TRY(context.restore.reset_administrator(
        {.administrator =
             service::Clerk{.name = service::kFirstAdministrator,
                            .roles = {service::kFirstRoles.begin(), service::kFirstRoles.end()},
                            .password_hash = hash},
         .issued_at = context.wallet.follower().head()->header.end},
        "someone set a new password for you with the recovery sheet"));
    service::SecurityEvent reset =
        call->event(service::EventType::administrator_reset, service::kFirstAdministrator);
    reset.clerk = service::kFirstAdministrator;
    reset.method = "recovery_sheet";
    context.audit_trail.add(std::move(reset), "set a new password with the recovery sheet");
    context.restore.on_change_of_access();
    context.plugins.get<JoiningPlugin>().account->note_change();
    context.handover.save();
    context.wallet.store().when_durable([] {});
    context.reply_when_recorded(call, {{"clerk", service::kFirstAdministrator}});
    return {};
  };
  return context.offload(context.setup.hashing, context.password_slots, call,
                         std::bind_front(service::hash_password, password), reset);
}

}  // namespace

service::Routes joining_routes() {
  using service::Role;
  return {{"GET", "/v1/joining", service::AnyClerk{}, show_progress},
          {"GET", "/v1/joining/sheet", Role::administer, show_sheet},
          {"POST", "/v1/joining/sheet", Role::administer, prove_sheet, service::kMaxSmallBodyBytes,
           /*is_open_while_restored=*/true},
          {"POST", "/v1/session/recovery", service::Anyone{}, reset_password,
           service::kMaxSmallBodyBytes}};
}

std::unique_ptr<service::Plugin> make_joining_plugin(Invitations& invitations,
                                                     Account::Ptr account) {
  return std::make_unique<JoiningPlugin>(invitations, std::move(account));
}

}  // namespace pledger::host
