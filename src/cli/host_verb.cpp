// `pledger host`: running many members' wallets, and what its operator does for them.
#include <fmt/format.h>

#include <thread>

#include "cli/group_verbs.h"
#include "cli/member_files.h"
#include "cli/options.h"
#include "cli/output_files.h"
#include "cli/stop_signal.h"
#include "host/folder.h"
#include "host/in_group.h"
#include "host/server.h"
#include "service/cli/document_files.h"
#include "service/cli/wallet_calls.h"
#include "service/folder/folder.h"
#include "service/folder/store_file.h"
#include "sheets/csv.h"
#include "sheets/damage.h"

namespace pledger::cli {
namespace hosting {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

void add_making(CLI::App& host, const char* name, const char* help, bool from_backups) {
  struct Options {
    fs::path folder;
    std::string listen = "0.0.0.0:8443";
    host::Config config;
    std::vector<std::string> changes;
  };
  const auto options = std::make_shared<Options>();
  service::Config& common = options->config.common;
  CLI::App& verb = *host.add_subcommand(name, help);
  verb.add_option("folder", options->folder, "Where to put it")->required();
  verb.add_option("--domain", options->config.domain, "Members are at LABEL.DOMAIN")->required();
  verb.add_option("--listen", options->listen, "Where to serve them")->capture_default_str();
  add_ways_to_ledger(verb, common);
  add_path(verb, "--backup-folder", common.backups.folder, "An existing folder on another machine")
      ->required(from_backups);
  verb.add_option("--set", options->changes, "Any other setting, as KEY=VALUE");
  on_run(verb, [options, from_backups]() -> Result<> {
    options->changes.push_back("listen=" + options->listen);
    for (const std::string& change : options->changes)
      PLEDGER_TRY(config::change_setting(change, settings_of(options->config)));
    const auto warnings = host::create_folder(options->folder, options->config, from_backups);
    PLEDGER_TRY(warnings);
    for (const std::string& warning : *warnings) fmt::print(stderr, "warning: {}\n", warning);
    fmt::print(
        "Made the host. Start it with: pledger host run --config {}\n"
        "The operator's token is in {}.\n",
        (options->folder / host::kConfigFile).string(),
        (options->folder / host::kOperatorLoginFile).string());
    return {};
  });
}

void add_local(CLI::App& host, const char* name, const char* help,
               std::function<Result<>(const fs::path&, const host::Config&)> action) {
  add_configured(host, name, help, [action = std::move(action)](const fs::path& file) {
    return config::load<host::Config>(file).and_then(std::bind_front(action, file.parent_path()));
  });
}

Result<> reset_operator(const fs::path& file) {
  const auto config = config::load<host::Config>(file);
  PLEDGER_TRY(config);
  if (!service::is_in_group(config->common.data))
    return host::reset_operator(file.parent_path(), *config);
  return host::reset_operator_of_group(file).map(report_repair);
}

struct Errand {
  CallerOptions caller;
  std::string label;
  std::string fingerprint;
  fs::path input;
  fs::path backup;
  fs::path out;
  uint32_t days = 14;
};

Result<json> act(const Caller& caller, const Errand& errand, const char* action,
                 const json& body = json::object()) {
  PLEDGER_TRY(host::check_label(errand.label));
  return caller.api.call("POST", fmt::format("/v1/host/members/{}/{}", errand.label, action), body);
}

// The credentials are given only once, so the file is made first.
Result<> fetch_login(const Caller& caller, const Errand& errand, const char* action,
                     const json& body) {
  if (exists(errand.out)) return fail("exists", errand.out.string() + " exists; choose another");
  auto login = config::load<service::Login>(errand.caller.login_file);
  PLEDGER_TRY(login);
  PLEDGER_TRY(write_file(errand.out, {}, Access::owner_only));
  const auto given = act(caller, errand, action, body);
  if (!given) fs::remove(errand.out);
  PLEDGER_TRY(given);
  login->wallet.host = errand.label + "." + login->wallet.host;
  for (net::Address& other : login->others) other.host = errand.label + "." + other.host;
  login->name = text_of(*given, "name");
  login->password = text_of(*given, "password");
  login->token = text_of(*given, "token");
  PLEDGER_TRY(write_file(errand.out, as_bytes(config::to_toml(*login)), Access::owner_only));
  fmt::print("The wallet is at https://{}/. Give its administrator {}.\n", to_string(login->wallet),
             errand.out.string());
  return {};
}

void say_done(const json& answer) {
  fmt::print("Done.{}\n",
             answer.value("recorded", true)
                 ? ""
                 : " The backup folder lacks this so far, so an image of the host would "
                   "undo it. The host goes on trying.");
}

Result<> add_member(const Caller& caller, const Errand& errand) {
  const auto seed = read_seed(errand.input);
  PLEDGER_TRY(seed);
  json body{{"seed", notes::export_seed(*seed)}};
  if (!errand.backup.empty()) body["backup"] = fs::absolute(errand.backup).string();
  return fetch_login(caller, errand, "add", body);
}

Result<> list_members(const Caller& caller, const Errand&) {
  return caller.print(caller.api.get("/v1/host/members"), [](const json& answer) {
    constexpr const char* kLine = "{:<24} {:<10} {:<10} {:>9} {:>9} {:>9} {:>6}  {}\n";
    fmt::print(kLine, "label", "stage", "problem", "calls", "requests", "proofs", "MiB", "name");
    for (const json& each : answer.at("members")) {
      fmt::print(kLine, text_of(each, "label"), text_of(each, "stage"), text_of(each, "problem"),
                 text_of(each, "calls"), text_of(each, "requests"), text_of(each, "proofs"),
                 each.value("store_bytes", uint64_t{0}) >> 20, text_of(each, "name"));
    }
    for (const json& label : answer.value("only_in_backups", json::array())) {
      fmt::print(
          "Only old backups have {0}, which may have been removed. Run `pledger host restore "
          "{0}` or `pledger host remove {0}`.\n",
          label.get<std::string>());
    }
  });
}

Result<> invite(const Caller& caller, const Errand& errand) {
  if (std::error_code missing; equivalent(errand.input, errand.out, missing))
    return fail("exists", "--out would overwrite the list itself");
  auto list = read_file(errand.input);
  PLEDGER_TRY(list);
  const auto answer =
      caller.api
          .send({.method = "POST",
                 .target = fmt::format("/v1/host/invitations?valid_s={}", errand.days * 86'400),
                 .body = std::move(*list)})
          .and_then(service::read_response);
  PLEDGER_TRY(answer);
  std::string links(kUtf8Mark);
  sheets::append_record(links, {{"Name", "Label", "Email", "Link", "Expires"}});
  size_t unused = 0;
  for (const json& firm : answer->at("invitations")) {
    std::vector<std::string> cells;
    for (const char* column : {"name", "label", "email", "link"})
      cells.push_back(sheets::as_text_cell(text_of(firm, column)));
    cells.push_back(text_of(firm, "expires"));
    sheets::append_record(links, cells);
    unused += firm.count("link");
  }
  PLEDGER_TRY(write_file(errand.out, as_bytes(links), Access::owner_only));
  fmt::print("{} has {} links; {} firms have used theirs already. Send each only to its firm.\n",
             errand.out.string(), unused, answer->at("invitations").size() - unused);
  return {};
}

Result<> propose(const Caller& caller, const Errand& errand) {
  const auto drafted = caller.api.get("/v1/host/admission");
  PLEDGER_TRY(drafted);
  PLEDGER_TRY(write_json(errand.out, drafted->at("proposal")));
  for (const auto& [name, why] : drafted->at("left_out").items())
    fmt::print(stderr, "warning: {} is left out: {}\n", name, why.get<std::string>());
  fmt::print("{0} admits {1} firms. A bank posts it with: pledger govern post {0}\n",
             errand.out.string(), text_of(*drafted, "firms"));
  return {};
}

Result<> restore(const Caller& caller, const Errand& errand) {
  return caller.print(act(caller, errand, "restore"), [](const json& answer) {
    fmt::print("{} Its administrator must now reset the password and confirm the clerks.\n",
               answer.value("from_backup", false)
                   ? "Restored it from its newest whole backup."
                   : "It has no whole backup, so it is rebuilt from its seed, with no clerks.");
  });
}

void add_errands(CLI::App& host) {
  const auto errand = std::make_shared<Errand>();
  using Action = std::function<Result<>(const Caller&, const Errand&)>;
  const auto add = [&](const char* name, const char* help, const Action& action) {
    CLI::App* verb = host.add_subcommand(name, help);
    // Each verb has its own, or those that were not called would fill it from the environment.
    const auto caller = std::make_shared<CallerOptions>();
    caller->add_to(*verb);
    on_run(*verb, [errand, caller, action] {
      errand->caller = *caller;
      return errand->caller.connect().and_then(
          [&](const Caller& it) { return action(it, *errand); });
    });
    return verb;
  };
  const auto for_one = [&](const char* name, const char* help, const Action& action = nullptr) {
    const Action plain = [name](const Caller& caller, const Errand& asked) {
      const json body =
          asked.fingerprint.empty() ? json::object() : json{{"fingerprint", asked.fingerprint}};
      return caller.print(act(caller, asked, name, body), say_done);
    };
    CLI::App* verb = add(name, help, action ? action : plain);
    verb->add_option("label", errand->label, "The first part of the member's address")->required();
    return verb;
  };
  const auto with_out = [&](CLI::App* verb, const char* help) {
    verb->add_option("--out", errand->out, help)->required();
    verb->remove_option(verb->get_option("--json"));
    return verb;
  };

  add("members", "List the members and invited firms, with what each has used", list_members);
  add("trust-disk", "Say that the host's disk is no old image, when its backup folder is lost",
      [](const Caller& caller, const Errand&) {
        return caller.print(caller.api.call("POST", "/v1/host/trust-disk", json::object()),
                            say_done);
      });
  CLI::App* inviting = with_out(add("invite", "Make a link for each firm in a spreadsheet", invite),
                                "The CSV file for the links");
  inviting->get_option("--out")->type_name(kSheetOutput);
  inviting->add_option("list", errand->input, "It has the column Name")->required();
  inviting->add_option("--days", errand->days, "How long the links last")
      ->check(CLI::Range(1, 90))
      ->capture_default_str();
  for_one("revoke", "End a firm's link, and the wallet of whoever opened it");
  for_one("confirm", "Record that the firm itself opened its link")
      ->add_option("fingerprint", errand->fingerprint, "As the firm reads it from its page")
      ->required();
  with_out(add("propose", "Draft one admission of all the confirmed firms", propose),
           "The proposal's file");

  constexpr const char* kLoginHelp = "A new file for the administrator's password and token";
  CLI::App* adding =
      with_out(for_one("add", "Add a member that has its seed", add_member), kLoginHelp);
  adding->add_option("--seed-file", errand->input, "Holds the member's seed")->required();
  adding->add_option("--backup", errand->backup, "A backup's wallet.db, which the host can read");
  with_out(for_one("reset-admin", "Give a member's `admin` new credentials",
                   [](const Caller& caller, const Errand& asked) {
                     return fetch_login(caller, asked, "reset-admin", json::object());
                   }),
           kLoginHelp);
  for_one("end-approvals", "Remove a member's approval amount");
  for_one("restart", "Close a member's wallet and open it again");
  for_one("restore", "Replace a member's damaged store with its newest backup", restore);
  for_one("remove", "Stop serving a member, and set its folder and backups aside");
}

}  // namespace
}  // namespace hosting

Result<> run_host(const host::Config& config) {
  const StopSignal stop;
  const auto server = host::Server::start(config);
  PLEDGER_TRY(server);
  while (!stop.has_come()) {
    PLEDGER_TRY((*server)->tend());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  return {};
}

void add_host_verb(CLI::App& app, BeforeWallet before_wallet) {
  CLI::App& host = *app.add_subcommand("host", "Run the wallets of many exporters");
  host.require_subcommand(1);
  hosting::add_making(host, "init", "Make a host's folder", false);
  hosting::add_making(host, "rebuild", "Make a lost host's folder from its backups", true);
  hosting::add_local(host, "run", "Serve the members' clerks",
                     [before_wallet = std::move(before_wallet)](const auto&, host::Config config) {
                       before_wallet(config.common);
                       return run_host(config);
                     });
  add_configured(host, "reset-operator", "Write a new token to operator.toml",
                 hosting::reset_operator);
  hosting::add_local(host, "renew", "Renew the certificate that `init` issued",
                     [](const auto& folder, const host::Config& config) {
                       return service::renew_certificate(folder, config.common);
                     });
  add_change_of_seeds_passphrase(host, [](const std::filesystem::path& file) {
    return config::load<host::Config>(file).map([](const host::Config& all) { return all.common; });
  });
  hosting::add_errands(host);
  add_host_group_verbs(host);
}

}  // namespace pledger::cli
