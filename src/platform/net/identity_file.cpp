#include "net/identity_file.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/files.h"
#include "net/certifying.h"
#include "net/detail/openssl.h"
#include "net/http_client.h"

namespace pledger::net {
namespace {

bool covers_a_host_of(X509* certificate, const X509* other) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(other, NID_subject_alt_name, nullptr, nullptr)));
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type != GEN_DNS && name->type != GEN_IPADD) continue;
    const auto* value = static_cast<const ASN1_STRING*>(GENERAL_NAME_get0_value(name, nullptr));
    const ByteView host(ASN1_STRING_get0_data(value), size_t(ASN1_STRING_length(value)));
    const int match = name->type == GEN_DNS
                          ? X509_check_host(certificate, std::string(as_text(host)).c_str(),
                                            host.size(), 0, nullptr)
                          : X509_check_ip(certificate, host.data(), host.size(), 0);
    if (match == 1) return true;
  }
  return false;
}

}  // namespace

Result<ShownIdentity> IdentityFile::follow(const std::filesystem::path& path) {
  Result<ShownIdentity> identity = read_identity(path);
  PLEDGER_TRY(identity);
  const auto expiry = expiry_of(identity->certificate_pem);
  PLEDGER_TRY(expiry);
  const auto file = identity->file = std::make_shared<IdentityFile>(path);
  file->newest_.set(parse_identity(*identity).value());
  file->expiry_ = *expiry;
  // A pipe can be read only once.
  if (std::error_code unknown; !is_regular_file(path, unknown)) return identity;
  file->thread_ = std::jthread([self = file.get()](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (!stopped.wait_for(lock, stop, std::chrono::seconds(1),
                             [&] { return stop.stop_requested(); }))
      self->look();
  });
  return identity;
}

void IdentityFile::keep(Check check) {
  const std::scoped_lock lock(checks_mutex_);
  checks_.push_back(std::move(check));
}

void IdentityFile::keep_serving() {
  keep([](const std::string& pem) { return check_can_serve(pem, "it"); });
}

void IdentityFile::keep_issuer(std::string authority_pem) {
  keep([authority = std::move(authority_pem)](const std::string& pem) {
    return check_issuer(pem, authority, "it");
  });
}

void IdentityFile::keep_host(std::string host) {
  keep([host = std::move(host)](const std::string& pem) -> Result<> {
    if (names_host(pem, host)) return {};
    return fail("bad_certificate", "it is not for " + host + "; if that is meant, restart");
  });
}

void IdentityFile::keep_a_host(std::optional<std::string> stopgap) {
  keep([this, stopgap = std::move(stopgap)](const std::string& pem) -> Result<> {
    const auto chain = parse_certificates(pem);
    PLEDGER_TRY(chain);
    const auto in_use = newest();
    const auto facts = facts_of(to_identity(*in_use).certificate_pem);
    if (facts && facts->name == stopgap) return {};
    // Either may have a wildcard.
    if (covers_a_host_of(chain->front().get(), in_use->certificate()) ||
        covers_a_host_of(in_use->certificate(), chain->front().get()))
      return {};
    return fail("bad_certificate",
                "it names no host that the one in use names; if that is meant, restart");
  });
}

void IdentityFile::look() {
  const auto pem = read_text_file(path_);
  const bool has_changed = pem && std::exchange(last_read_, *pem) != *pem;
  // A file that was refused is tried again, since its first day may have come.
  if (has_changed || (pem && !is_file_in_use_)) {
    const Result<> taken = take(*pem);
    is_file_in_use_ = taken.has_value();
    if (!taken && has_changed)
      spdlog::warn("{} has changed, and is not used: {}", path_.string(), taken.error().message);
  }
  // Somebody may be halfway through replacing a file that is not in use.
  const std::shared_ptr<const Prolong> prolong = prolong_.get();
  const auto now = std::chrono::steady_clock::now();
  if (!prolong || !pem || !is_file_in_use_ || now < next_renewal_) return;
  next_renewal_ = now + std::chrono::hours(1);
  if (const Result<> renewed = renew(*prolong); !renewed)
    spdlog::warn("{} is due, and was not renewed: {}", path_.string(), renewed.error().message);
}

Result<> IdentityFile::take(const std::string& pem) {
  auto parsed = parse_identity({pem, pem});
  PLEDGER_TRY(parsed);
  const Identity identity = to_identity(*parsed);
  const std::string in_use = to_identity(*newest()).certificate_pem;
  if (identity.certificate_pem == in_use) return {};
  PLEDGER_TRY(check_current(pem, "it"));
  if (X509_cmp_current_time(X509_get0_notBefore(parsed->certificate())) > 0)
    return fail("bad_certificate", "its first day has not come");
  const std::scoped_lock lock(checks_mutex_);
  for (const Check& check : checks_) {
    if (check(in_use)) PLEDGER_TRY(check(identity.certificate_pem));
  }
  PLEDGER_TRY(Tls::make({.identity = identity}));
  newest_.set(std::move(*parsed));
  expiry_ = expiry_of(pem).value();
  next_renewal_ = {};
  spdlog::info("new connections now use the certificate in {}", path_.string());
  return {};
}

Result<> IdentityFile::renew(const Prolong& prolong) {
  const Identity old = to_identity(*newest());
  if (!facts_of(old.certificate_pem).value().is_due) return {};
  const auto renewed = prolong(old.certificate_pem).and_then([&](const std::string& certificate) {
    return join_key(certificate, old.key_pem);
  });
  PLEDGER_TRY(renewed);
  const auto facts = facts_of(renewed->certificate_pem);
  if (!facts || facts->is_due || expiry_of(renewed->certificate_pem).value() <= expiry())
    return fail("bad_certificate", "the new one would be due too; check both clocks");
  if (read_text_file(path_) != last_read_) return {};
  return write_identity(path_, *renewed);
}

IdentityFile::Prolong at_the_office(std::string authority_pem) {
  return [authority = std::move(authority_pem)](const std::string& pem) -> Result<std::string> {
    const std::optional<Address> office = facts_of(pem).value().office;
    if (!office) return fail("bad_certificate", "it names no office, so request another");
    const auto response = Tls::make({.roots_pem = {authority}}).and_then([&](const Tls& tls) {
      return fetch(*office, tls,
                   {.method = "POST", .target = kRenewalPath, .body = to_bytes(as_bytes(pem))},
                   std::chrono::seconds(5));
    });
    PLEDGER_TRY(response);
    if (response->status != 200)
      return fail("refused", "the office answered " + std::to_string(response->status));
    std::string renewed(as_text(response->body));
    PLEDGER_TRY(check_issuer(renewed, authority, "the office's answer"));
    return renewed;
  };
}

}  // namespace pledger::net
