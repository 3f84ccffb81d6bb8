#include "cli/group_verbs.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "cli/options.h"
#include "cli/restore_options.h"
#include "group/folder/source.h"
#include "host/in_group.h"
#include "service/cli/wallet_calls.h"
#include "service/folder/folder.h"
#include "service/folder/seed_file.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWhatMayBeLost =
    "Going on alone loses whatever the other two members saved and this one did not get: requests\n"
    "that were answered 202, files, approvals, and changes to clerks and policy. If this member "
    "was\n"
    "in touch with the leader until the end, that is at most the last moment's. No final answer "
    "is\n"
    "lost or changed, since the ledger holds those.\n";

struct GroupOptions {
  const group::Kind& kind;
  std::vector<net::Address> addresses;
  std::vector<std::string> hosts;
  fs::path into;
  group::NodeId member = 0;
  bool accepts_loss = false;
};

Result<> form(const fs::path& file, const GroupOptions& options) {
  if (options.addresses.size() != group::kMembers) {
    return fail("bad_option",
                "give three addresses with --members, this " + options.kind.noun() + "'s first");
  }
  const group::NewGroup group{options.addresses[0],
                              {{{options.addresses[1], options.into / "member-1"},
                                {options.addresses[2], options.into / "member-2"}}},
                              options.hosts};
  PLEDGER_TRY(group::form(file, group, options.kind));
  fmt::print("This {} is now member 0. It serves again once all three members have started.\n",
             options.kind.noun());
  for (const auto& [address, folder] : group.others) {
    fmt::print("Move {} to {}.\n", folder.string(), address.host);
  }
  fmt::print(
      "If the passphrase is kept outside the folder, put it or its command at the same path "
      "there.\n");
  if (&options.kind == &host::hosts()) {
    fmt::print(
        "Those two then fetch the members' stores. Keep this one running until /groupz says that\n"
        "one member may fail.\n");
  }
  if (!options.hosts.empty()) {
    fmt::print("Give every clerk the new {}.\n", service::kAuthorityFile);
  }
  return {};
}

Result<> replace(const fs::path& file, const GroupOptions& options) {
  if (options.addresses.size() != 1) return fail("bad_option", "give one --address");
  const auto replaced =
      group::replace(file, options.member, {options.addresses[0], options.into}, options.kind,
                     options.accepts_loss ? group::Loss::accepted : group::Loss::refused);
  PLEDGER_TRY(replaced);
  fmt::print(
      "The old member {} is shut out. Move {} to {}, and start it there.\n"
      "Leave the other two running until its /groupz says that it is trusted.\n",
      options.member, options.into.string(), options.addresses[0].host);
  if (!replaced->is_host_certified) {
    fmt::print(stderr,
               "The wallet's certificate does not name {}, so a client that calls it there will "
               "refuse it.\nReplace it again under a name that the certificate has, or give the "
               "members a certificate for all three.\n",
               options.addresses[0].host);
  }
  return {};
}

Result<> go_alone(const fs::path& file, const GroupOptions& options) {
  fmt::print("{}", kWhatMayBeLost);
  if (!options.accepts_loss) {
    return fail("not_confirmed",
                "nothing was changed. Starting all three members loses nothing. If two of them "
                "will not come back, give --accept-loss");
  }
  const auto left = options.kind.load_config(file).and_then([&](const auto& config) {
    return group::go_alone(file, RestoreOptions{.is_restore = true}.occasion(config), options.kind);
  });
  PLEDGER_TRY(left);
  const std::optional<uint64_t> newest_ms = *left;
  if (!newest_ms) {
    fmt::print("This {} is on one machine already, so nothing was changed.\n", options.kind.noun());
    return {};
  }
  fmt::print(
      "This is now a {} on one machine, with the group's changes up to {}.\n"
      "Never start the other two again. ",
      options.kind.noun(),
      *newest_ms == 0 ? "its forming"
                      : absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::FromUnixMillis(*newest_ms),
                                         absl::UTCTimeZone()));
  if (&options.kind == &host::hosts()) {
    fmt::print(
        "A member that is named above has less.\n"
        "Every wallet counts as restored: start the host, and tell each\n"
        "firm to set a new password with its recovery sheet, and to confirm its clerks.\n"
        "The operator's new token is in {}.\n",
        options.kind.login_file());
  } else {
    fmt::print(
        "This one counts as restored: start it, sign in with the new\n"
        "{}, check the clerks and policy, and run `pledger wallet confirm-restore`.\n",
        options.kind.login_file());
  }
  return {};
}

void add_verbs_of(const group::Kind& kind, CLI::App& parent) {
  const bool is_host = &kind == &host::hosts();
  CLI::App& group =
      *parent.add_subcommand("group", "Run the " + kind.noun() + " on three machines");
  group.require_subcommand(1);
  auto options = std::make_shared<GroupOptions>(kind);
  const auto add = [&](const char* name, const std::string& help, auto action) {
    return &add_configured(group, name, help, [options, action](const fs::path& file) -> Result<> {
      const auto config = options->kind.load_config(file);
      PLEDGER_TRY(config);
      PLEDGER_TRY(service::check_user_owns(*config));
      return action(file, *options);
    });
  };

  CLI::App* verb = add("form", "While it is stopped, make it the first of three members", form);
  add_addresses(
      *verb, "--members", options->addresses,
      is_host ? "Each machine and its clerks' port, this one first. Members meet two ports higher"
              : "Where clerks reach each, this one first. Members meet on the next port")
      ->required();
  verb->add_option("--into", options->into, "Where to put the other two members' folders")
      ->required();
  if (!is_host) {
    verb->add_option("--host", options->hosts,
                     "Make a new certificate, for the members and for each of these names");
  }

  verb =
      add("replace", "On a member that lives, make a folder for a dead one's successor", replace);
  verb->add_option("--member", options->member, "The dead one: 0, 1 or 2")->required();
  add_addresses(*verb, "--address", options->addresses, "Where clerks will reach the new one")
      ->required();
  verb->add_option("--into", options->into, "The new folder")->required();
  if (is_host) {
    verb->add_flag("--accept-loss", options->accepts_loss,
                   "Give up any store that only the dead one may have");
  }

  add("go-alone", "While it is stopped, make this member a " + kind.noun() + " on one machine",
      go_alone)
      ->add_flag("--accept-loss", options->accepts_loss, "Without it, only say what may be lost");
}

}  // namespace

void add_group_verbs(CLI::App& wallet) { add_verbs_of(group::wallets(), wallet); }
void add_host_group_verbs(CLI::App& host) { add_verbs_of(host::hosts(), host); }

void report_repair(group::Repaired repaired) {
  if (repaired == group::Repaired::made) return fmt::print("The group has made the change.\n");
  fmt::print("{}\n",
             repaired == group::Repaired::waiting
                 ? "The change is not made yet. Start all three members: the group makes it "
                   "before it serves."
                 : "The group stopped answering just as it took the change, which may still "
                   "be made. Run this again once it serves.");
  throw CLI::RuntimeError(kExitNotFinal);
}

}  // namespace pledger::cli
