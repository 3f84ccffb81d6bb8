#include <fmt/chrono.h>

#include "base/files.h"
#include "cli/output_files.h"
#include "cli/stop_signal.h"
#include "cli/verbs.h"
#include "net/certifying.h"
#include "net/renewal_server.h"

namespace pledger::cli {
namespace {

namespace fs = std::filesystem;

struct CertificateOptions {
  fs::path file;
  fs::path authority;
  fs::path public_file;
  fs::path request;
  fs::path barred;
  std::string office;
  std::string name;
  std::string operator_name;
  std::vector<std::string> hosts;
  uint32_t days = 0;
};

Result<> check_is_new(const fs::path& file) {
  if (exists(file)) return fail("exists", file.string() + " exists, and may hold a key in use");
  return {};
}

Result<> write_new(const fs::path& file, const net::Identity& identity) {
  PLEDGER_TRY(check_is_new(file));
  return net::write_identity(file, identity);
}

Result<> make_authority(const CertificateOptions& options) {
  if (exists(options.public_file) || options.public_file == options.file) {
    return fail("exists", options.public_file.string() + " is taken; choose another name");
  }
  const fs::path draft = unfinished(options.public_file);
  const auto earlier = net::read_identity(options.file);
  if (!earlier || read_text_file(draft) != earlier->certificate_pem) {
    PLEDGER_TRY(check_is_new(options.file));
    const net::Identity authority = net::make_authority(options.name);
    PLEDGER_TRY(write_file(draft, as_bytes(authority.certificate_pem)));
    PLEDGER_TRY(write_new(options.file, authority));
  }
  return rename_durably(draft, options.public_file);
}

Result<> make_request(const CertificateOptions& options) {
  if (options.request == options.file) return fail("exists", "--out must be another file");
  const net::SigningRequest made = net::make_request();
  // The key comes last, so that an interrupted run leaves nothing that refuses the next.
  PLEDGER_TRY(check_is_new(options.file));
  PLEDGER_TRY(write_file(options.request, as_bytes(made.request_pem)));
  PLEDGER_TRY(write_new(options.file, {"", made.key_pem}));
  fmt::print("Send the office {}, and never {}. Tell it the fingerprint by another channel: {}\n",
             options.request.string(), options.file.string(),
             net::fingerprint_of_request(made.request_pem).value());
  return {};
}

Result<> sign_request(const CertificateOptions& options, const net::Identity& authority,
                      const net::Leaf& leaf) {
  if (exists(options.file))
    return fail("exists", options.file.string() + " exists; choose another name");
  std::optional<net::Address> office;
  if (!options.office.empty())
    PLEDGER_TRY(net::parse_address(options.office).map([&](auto at) { office = at; }));
  const auto request = read_text_file(options.request);
  PLEDGER_TRY(request);
  const auto certificate = net::sign_request(authority, leaf, *request, office);
  PLEDGER_TRY(certificate);
  PLEDGER_TRY(write_file(options.file, as_bytes(*certificate)));
  fmt::print("Send {} only if its holder has told you the fingerprint {}\n", options.file.string(),
             net::fingerprint_of_request(*request).value());
  return {};
}

Result<> accept_certificate(const CertificateOptions& options) {
  const auto key = read_text_file(options.file);
  PLEDGER_TRY(key);
  return read_text_file(options.public_file)
      .and_then([&](const std::string& certificate) { return net::join_key(certificate, *key); })
      .and_then(std::bind_front(net::write_identity, options.file));
}

Result<> serve_renewals(const CertificateOptions& options) {
  const auto authority = net::read_identity(options.file);
  PLEDGER_TRY(authority);
  const auto listen = net::parse_address(options.office);
  PLEDGER_TRY(listen);
  const StopSignal stop;
  const auto server = net::serve_renewals({*authority, *listen, options.hosts, options.barred});
  PLEDGER_TRY(server);
  stop.wait();
  return {};
}

Result<> issue(const CertificateOptions& options) {
  const auto purpose =
      options.hosts.empty() ? net::Purpose::client_only : net::Purpose::server_and_client;
  const auto authority = net::read_identity(options.authority);
  PLEDGER_TRY(authority);
  const net::Leaf leaf{.name = options.name,
                       .hosts = options.hosts,
                       .purpose = purpose,
                       .operator_name = options.operator_name};
  if (!options.request.empty()) return sign_request(options, *authority, leaf);
  const auto issued = net::issue(*authority, leaf);
  PLEDGER_TRY(issued);
  return write_new(options.file, *issued);
}

Result<> show_expiry(const CertificateOptions& options) {
  const auto file = read_text_file(options.file);
  PLEDGER_TRY(file);
  const auto expiry = net::expiry_of(*file);
  PLEDGER_TRY(expiry);
  fmt::print("{} is valid until {:%F}.\n", options.file.string(),
             fmt::gmtime(expiry->time_since_epoch().count()));
  if (*expiry > std::chrono::system_clock::now() + std::chrono::days(options.days)) return {};
  return fail("expiring", fmt::format("fewer than {} days are left; renew it", options.days));
}

Result<> renew(const CertificateOptions& options) {
  const auto authority = net::read_identity(options.authority);
  PLEDGER_TRY(authority);
  const auto renewed = net::read_identity(options.file).and_then([&](const net::Identity& old) {
    return net::renew(*authority, old);
  });
  PLEDGER_TRY(renewed);
  PLEDGER_TRY(net::write_identity(options.file, *renewed));
  return show_expiry(options);
}

}  // namespace

void add_certificate_verb(CLI::App& app) {
  auto options = std::make_shared<CertificateOptions>();
  CLI::App* verb = app.add_subcommand("certificate", "Make and renew TLS certificates");
  verb->require_subcommand(1);
  const auto add = [&](const char* name, const char* purpose, auto run) {
    CLI::App* action = verb->add_subcommand(name, purpose);
    action->add_option("file", options->file, "The certificate and its key")->required();
    on_run(*action, [options, run] { return run(*options); });
    return action;
  };

  CLI::App* making = add("authority", "Make an authority, such as the office's", make_authority);
  making->add_option("--public", options->public_file, "A copy with no key, for others")
      ->required();
  CLI::App* issuing = add("issue", "Issue a relay's or a member's certificate", issue);
  issuing->add_option("--host", options->hosts, "A server's names; a member has none")
      ->delimiter(',');
  issuing->add_option("--operator", options->operator_name,
                      "Who runs that relay, spelt as for its validators if it has any");
  CLI::Option* request = issuing->add_option(
      "--request", options->request, "Certify the key of this signing request, and make none");
  issuing->add_option("--renew-at", options->office, "The HOST:PORT of `certificate serve`")
      ->needs(request);
  add("request", "Make a key, and a request for the office to sign", make_request)
      ->add_option("--out", options->request, "The request, which is no secret")
      ->type_name(kRequestOutput)
      ->required();
  add("accept", "Put the office's certificate with its key", accept_certificate)
      ->add_option("certificate", options->public_file, "What the office sent")
      ->required();
  CLI::App* serving =
      add("serve", "Renew what this authority has issued, for whoever asks", serve_renewals);
  serving->add_option("--listen", options->office, "HOST:PORT")->required();
  serving->add_option("--host", options->hosts, "The names in --renew-at")->required();
  serving->add_option("--barred", options->barred, "A file of names to refuse, which may be empty")
      ->required();
  CLI::App* renewing = add("renew", "Replace a certificate and its key", renew);
  add("expiry", "Show when a certificate expires", show_expiry)
      ->add_option("--days", options->days, "Exit 1 if fewer are left")
      ->check(CLI::Range(0, 36'500));

  for (CLI::App* action : {making, issuing})
    action->add_option("--name", options->name, "Whose it is")->required();
  for (CLI::App* action : {issuing, renewing}) {
    action->add_option("--authority", options->authority, "The issuer, with its key")->required();
  }
}

}  // namespace pledger::cli
