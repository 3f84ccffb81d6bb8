#include "host/joining.h"

#include <fmt/format.h>

#include <absl/strings/ascii.h>

#include "consortium/agenda.h"
#include "consortium/documents.h"
#include "contracts/pool/wallet/state_of.h"
#include "host/firm_list.h"
#include "notes/similar_names.h"
#include "service/clerks/password.h"

namespace pledger::host {
namespace {

using nlohmann::json;

std::string digits_of(std::string_view fingerprint) {
  std::string digits = absl::AsciiStrToLower(std::string(fingerprint));
  std::erase_if(digits, [](char letter) { return letter == '-' || letter == ' '; });
  return digits;
}

consortium::Enrolment enrolment_for(const Invitation& invitation, const Account& account) {
  return consortium::enrolment_of(invitation.name, notes::Role::exporter,
                                  notes::spending_key(account.seed));
}

bool can_be_posted(const consortium::PublicView& view, const consortium::Admit& admit) {
  const notes::Member& any_bank = view.pool->registry().members()[0];
  return consortium::posts_of(view, {.measure = admit}, any_bank).has_value();
}

// Halving finds the few that the ledger would refuse, with no check of each against every member.
void sort_out(std::span<const std::string> names, std::span<const std::string> taken,
              std::map<std::string, std::string>& refused) {
  const Result<> fit = notes::check_new_names(names, taken);
  if (fit) return;
  if (names.size() == 1) return void(refused[names.front()] = fit.error().message);
  sort_out(names.first(names.size() / 2), taken, refused);
  sort_out(names.subspan(names.size() / 2), taken, refused);
}

}  // namespace

std::set<notes::Address> on_the_agenda(const SealView& head, uint64_t now_ms) {
  const consortium::PublicView view{head.fields, pool::state_of(head), now_ms};
  std::set<notes::Address> firms;
  for (const consortium::OpenProposal& open : agenda_of(view)) {
    const auto* admit = std::get_if<consortium::Admit>(&open.proposal.measure);
    if (admit == nullptr) continue;
    for (const consortium::Enrolment& firm : admit->members) firms.insert(firm.keys.address);
  }
  return firms;
}

std::string_view stage_of(const std::optional<Invitation>& invitation, bool is_admitted) {
  if (is_admitted) return "admitted";
  if (!invitation || invitation->is_confirmed) return "confirmed";
  return invitation->has_proved_sheet ? "proved" : "opened";
}

Result<json> Joining::invite(ByteView list, std::chrono::seconds validity) {
  const auto firms = read_firms(list);
  PLEDGER_TRY(firms);
  const auto head = premises_.head();
  PLEDGER_TRY(head);
  const auto has_wallet = [this](const std::string& label) {
    return roster_.folder_of(label).exists();
  };
  Invitations::ByLabel made;  // Another call may revoke one of them at any moment.
  PLEDGER_TRY(invitations_.change([&](Invitations::ByLabel& all) -> Result<> {
    std::vector<std::string> taken;
    for (const auto& [label, invitation] : all) taken.push_back(invitation.name);
    std::vector<std::string> names;
    for (const Firm& firm : *firms) {
      const auto earlier = all.find(firm.label);
      if (earlier == all.end() ? has_wallet(firm.label) : earlier->second.name != firm.name)
        return fail("name_taken", "another firm has the label " + firm.label + "; give a Label");
      if (earlier == all.end()) {
        names.push_back(firm.name);
      } else if (has_wallet(firm.label) || earlier->second.expires_ms > now_ms()) {
        continue;
      }
      all[firm.label] = {firm.name, service::random_token(), now_ms() + 1000 * validity.count()};
    }
    std::ranges::move(names_like(names, (*head)->registry().members()), std::back_inserter(taken));
    made = all;
    return notes::check_new_names(names, taken);
  }));
  json links = json::array();
  for (const auto& [name, label, email] : *firms) {
    json& shown = links.emplace_back(json{{"name", name}, {"label", label}, {"email", email}});
    if (has_wallet(label)) continue;
    // A browser sends nobody what follows the #.
    const Invitation& invitation = made.at(label);
    shown["link"] =
        fmt::format("https://{}/#join={}", to_string(address_of(premises_.config, label)),
                    invitation.link_secret);
    shown["expires"] = service::time_text(invitation.expires_ms);
  }
  return json{{"invitations", std::move(links)}};
}

Result<> Joining::revoke(const std::string& label) {
  const auto invitation = invitations_.find(label);
  if (!invitation) return fail("not_found", "no invitation has this label");
  if (invitation->is_confirmed && roster_.has(label)) {
    return fail("not_allowed",
                "this firm is confirmed, so the banks may have admitted it; `remove` it instead");
  }
  return end(label, *invitation);
}

Result<> Joining::remove(const std::string& label) {
  const auto invitation = invitations_.find(label);
  return invitation ? end(label, *invitation) : roster_.remove(label);
}

// The link ends first and the invitation last. So if this is cut short, the firm keeps its stage,
// and the command can be repeated.
Result<> Joining::end(const std::string& label, Invitation spent) {
  spent.link_secret = service::random_token();
  spent.expires_ms = 0;
  PLEDGER_TRY(invitations_.change([&](Invitations::ByLabel& all) {
    all[label] = spent;
    return Result<>();
  }));
  if (roster_.has(label)) PLEDGER_TRY(roster_.remove(label));
  return invitations_.change([&](Invitations::ByLabel& all) {
    std::erase_if(all,
                  [&](const auto& each) { return each.second.link_secret == spent.link_secret; });
    return Result<>();
  });
}

Result<> Joining::confirm(const std::string& label, std::string_view fingerprint) {
  const auto invitation = invitations_.find(label);
  if (!invitation) return fail("not_found", "no invitation has this label");
  const Account::Ptr account = roster_.find(label);
  if (!account || !invitation->has_proved_sheet)
    return fail("too_soon", "this firm has not yet opened its link and saved its recovery sheet");
  if (digits_of(fingerprint) != digits_of(fingerprint_of(enrolment_for(*invitation, *account)))) {
    return fail("bad_key",
                "that is not this wallet's fingerprint. If the firm cannot sign in, someone else "
                "opened its link: revoke it, and invite the firm again");
  }
  return invitations_.change([&](Invitations::ByLabel& all) {
    all.at(label).is_confirmed = true;
    return Result<>();
  });
}

Result<json> Joining::draft_admission() {
  constexpr std::chrono::milliseconds kTimeToVote = std::chrono::weeks(2);
  const auto head = premises_.head();
  PLEDGER_TRY(head);
  const consortium::PublicView view{(*head)->fields, pool::state_of(**head), now_ms()};
  const std::set<notes::Address> put_to_vote = on_the_agenda(**head, now_ms());
  consortium::Admit admit;
  std::vector<std::string> names;
  const auto invitations = invitations_.all();
  for (const auto& [label, invitation] : *invitations) {
    const Account::Ptr account = roster_.find(label);
    if (!account || !invitation.is_confirmed) continue;
    const notes::Address address = notes::address_of(account->key);
    if ((*head)->registry().find(address) != nullptr || put_to_vote.contains(address)) continue;
    admit.members.push_back(enrolment_for(invitation, *account));
    names.push_back(invitation.name);
  }
  std::map<std::string, std::string> left_out;
  sort_out(names, names_like(names, (*head)->registry().members()), left_out);
  std::erase_if(admit.members, [&](const auto& firm) { return left_out.contains(firm.name); });
  while (admit.members.size() > consortium::kMaxAdmissions || !can_be_posted(view, admit)) {
    left_out[admit.members.back().name] = "it must wait for the next proposal, as this one is full";
    admit.members.pop_back();
  }
  if (admit.members.empty()) {
    return fail("no_change", left_out.empty() ? "no confirmed firm waits to be put to the vote"
                                              : left_out.begin()->second);
  }
  return propose(view, admit, now_ms() + kTimeToVote.count()).map([&](const auto& proposal) {
    return json{{"proposal", to_document(proposal)},
                {"firms", admit.members.size()},
                {"left_out", left_out}};
  });
}

Result<Invitation> Joining::open_link(const std::string& label, std::string_view link) const {
  // Hashes are compared, so that the time taken tells nothing about the secret.
  const auto invitation = invitations_.find(label);
  if (!invitation || service::hash_token(link) != service::hash_token(invitation->link_secret))
    return fail("not_found",
                "this link is incomplete, or was withdrawn; ask its sender for another");
  // A lost host may come back with the invitation, and not the wallet.
  if (roster_.find(label) || invitation->has_proved_sheet) {
    return fail("not_allowed",
                "this link has been used. If you used it, sign in as admin. If nobody at your firm "
                "did, tell its sender at once");
  }
  if (invitation->expires_ms <= now_ms())
    return fail("not_allowed", "this link has expired; ask its sender for another");
  return *invitation;
}

Result<json> Joining::show_invitation(const std::string& label, std::string_view link) const {
  return open_link(label, link).map([&](const Invitation& invitation) {
    return json{{"name", invitation.name},
                {"host", premises_.config.domain},
                {"ledger", premises_.materials.charter.name}};
  });
}

Result<json> Joining::accept(const std::string& label, std::string_view link,
                             std::string_view password) {
  const Result<Invitation> invitation = open_link(label, link);
  PLEDGER_TRY(invitation);
  PLEDGER_TRY(service::check_new_password(password));
  const service::Clerk administrator{
      .name = service::kFirstAdministrator,
      .roles = {service::kFirstRoles.begin(), service::kFirstRoles.end()},
      .password_hash = service::hash_password(password)};
  PLEDGER_TRY(roster_.add(label, notes::random_seed(), administrator));
  // A revocation that came while the password was hashed found no wallet to remove.
  const auto now = invitations_.find(label);
  if (!now || now->link_secret != invitation->link_secret) {
    PLEDGER_TRY(roster_.remove(label));
    return fail("not_found", "this link was withdrawn; ask its sender for another");
  }
  return json{{"clerk", administrator.name}};
}

}  // namespace pledger::host
