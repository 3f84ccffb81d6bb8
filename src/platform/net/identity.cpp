#include "net/identity.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/rand.h>
#include <re2/re2.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include "base/check.h"
#include "base/files.h"
#include "net/address.h"
#include "net/detail/openssl.h"

namespace pledger::net {
namespace {

using std::chrono::days;

constexpr days kAuthorityLifetime{30 * 365};
constexpr int kClockSkewDays = 1;

Result<> add_name(X509* certificate, int kind, const std::string& name) {
  if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), kind, MBSTRING_UTF8,
                                 as_bytes(name).data(), static_cast<int>(name.size()), -1,
                                 0) == 1) {
    return {};
  }
  return fail("bad_name", fmt::format("a certificate's name is 1 to 64 characters of UTF-8: {}",
                                      take_openssl_error()));
}

// A new key, and a certificate for it that still lacks its extensions and signature.
Result<ParsedIdentity> draft(const std::string& name, days lifetime) {
  ParsedIdentity drafted{{}, PrivateKey(EVP_EC_gen("P-256"))};
  X509* certificate = drafted.chain.emplace_back(X509_new()).get();
  uint64_t serial = 0;
  PLEDGER_CHECK(drafted.key && RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof serial) == 1);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1);
  X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), static_cast<int>(lifetime.count()), 0, nullptr);
  X509_set_pubkey(certificate, drafted.key.get());
  PLEDGER_TRY(add_name(certificate, NID_commonName, name));
  return drafted;
}

void sign(const ParsedIdentity& subject, const ParsedIdentity& issuer) {
  X509* certificate = subject.certificate();
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate()));
  extend(certificate, issuer.certificate(), NID_subject_key_identifier, "hash");
  extend(certificate, issuer.certificate(), NID_authority_key_identifier, "keyid");
  PLEDGER_CHECK(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
}

Result<ParsedIdentity> parse_authority(const Identity& authority) {
  auto parsed = parse_identity(authority);
  if (parsed && X509_check_ca(parsed->certificate()) == 0) {
    return fail("not_an_authority", "this certificate is not an authority's, so it cannot issue");
  }
  return parsed;
}

std::string without_wildcard(const std::string& host) {
  return host.starts_with("*.") ? host.substr(2) : host;
}

Result<std::string> alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> numeric(a2i_IPADDRESS(host.c_str()));
    if (!numeric && !parse_address(without_wildcard(host) + ":0")) {
      return fail("bad_host", fmt::format("'{}' is not a host name or an IP address", host));
    }
    names.push_back((numeric ? "IP:" : "DNS:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

// A kind of name that is not listed is not constrained, so both kinds always are.
std::string name_constraints(const std::vector<std::string>& hosts) {
  std::string text = "critical,permitted;DNS:localhost,permitted;IP:127.0.0.1/255.255.255.255";
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> numeric(a2i_IPADDRESS(host.c_str()));
    const char* mask = host.find(':') == std::string::npos
                           ? "255.255.255.255"
                           : "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff";
    text += numeric ? fmt::format(",permitted;IP:{}/{}", host, mask)
                    : ",permitted;DNS:" + without_wildcard(host);
  }
  return text;
}

Result<ParsedIdentity> draft_leaf(const Leaf& wanted) {
  auto leaf = draft(wanted.name, wanted.lifetime);
  PLEDGER_TRY(leaf);
  if (!wanted.operator_name.empty())
    PLEDGER_TRY(add_name(leaf->certificate(), NID_organizationName, wanted.operator_name));
  extend(leaf->certificate(), nullptr, NID_basic_constraints, "critical,CA:FALSE");
  extend(leaf->certificate(), nullptr, NID_key_usage, "critical,digitalSignature");
  return leaf;
}

ParsedIdentity draft_authority(const std::string& name) {
  // The suffix keeps a root's name apart from its leaves', which would otherwise look self-signed.
  auto root = draft(name + " authority", kAuthorityLifetime);
  if (!root) root = draft("pledger authority", kAuthorityLifetime);
  extend(root->certificate(), nullptr, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  extend(root->certificate(), nullptr, NID_key_usage, "critical,keyCertSign,cRLSign");
  return std::move(*root);
}

}  // namespace

void extend(X509* certificate, X509* issuer, int kind, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
  PLEDGER_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

Identity make_authority(const std::string& name) {
  const ParsedIdentity root = draft_authority(name);
  sign(root, root);
  return to_identity(root);
}

Result<Identity> make_authority_for(const std::string& name,
                                    const std::vector<std::string>& hosts) {
  PLEDGER_TRY(alternative_names(hosts));
  const ParsedIdentity root = draft_authority(name);
  extend(root.certificate(), nullptr, NID_name_constraints, name_constraints(hosts));
  sign(root, root);
  return to_identity(root);
}

Result<ParsedIdentity> issue_parsed(const ParsedIdentity& issuer, const Leaf& leaf) {
  const auto hosts = alternative_names(leaf.hosts);
  PLEDGER_TRY(hosts);
  auto issued = draft_leaf(leaf);
  PLEDGER_TRY(issued);
  extend(issued->certificate(), nullptr, NID_ext_key_usage,
         leaf.purpose == Purpose::client_only ? "clientAuth" : "serverAuth,clientAuth");
  if (!hosts->empty()) extend(issued->certificate(), nullptr, NID_subject_alt_name, *hosts);
  if (leaf.has_authoritys_dates) {
    X509_set1_notBefore(issued->certificate(), X509_get0_notBefore(issuer.certificate()));
    X509_set1_notAfter(issued->certificate(), X509_get0_notAfter(issuer.certificate()));
  }
  sign(*issued, issuer);
  return issued;
}

Result<Identity> issue(const Identity& authority, const Leaf& leaf) {
  const auto issuer = parse_authority(authority);
  PLEDGER_TRY(issuer);
  return issue_parsed(*issuer, leaf).map(to_identity);
}

Result<Identity> renew(const Identity& authority, const Identity& old) {
  const auto issuer = parse_authority(authority);
  PLEDGER_TRY(issuer);
  const auto chain = parse_certificates(old.certificate_pem);
  PLEDGER_TRY(chain);
  X509* before = chain->front().get();
  if (X509_check_ca(before) != 0 || X509_check_issued(issuer->certificate(), before) != X509_V_OK) {
    return fail("wrong_authority", "this authority did not issue the certificate");
  }
  const auto renewed = draft_leaf(
      {.name = common_name_of(before), .operator_name = name_in(before, NID_organizationName)});
  PLEDGER_TRY(renewed);
  for (const int kind : {NID_ext_key_usage, NID_subject_alt_name, NID_issuer_alt_name}) {
    const int index = X509_get_ext_by_NID(before, kind, -1);
    if (index >= 0) X509_add_ext(renewed->certificate(), X509_get_ext(before, index), -1);
  }
  sign(*renewed, *issuer);
  return to_identity(*renewed);
}

std::string visible_name(std::string name) {
  static const RE2 kSpaces(R"([\pZ\p{Cc}]+)");
  static const RE2 kAtEnds("^ | $");
  const icu::UnicodeString given = icu::UnicodeString::fromUTF8(name);
  icu::UnicodeString seen;
  for (int32_t at = 0; at < given.length(); at = given.moveIndex32(at, 1)) {
    const UChar32 letter = given.char32At(at);
    if (u_charType(letter) != U_FORMAT_CHAR &&
        u_hasBinaryProperty(letter, UCHAR_DEFAULT_IGNORABLE_CODE_POINT) == 0)
      seen.append(letter);
  }
  UErrorCode status = U_ZERO_ERROR;
  name.clear();
  icu::Normalizer2::getNFCInstance(status)->normalize(seen, status).toUTF8String(name);
  RE2::GlobalReplace(&name, kSpaces, " ");
  RE2::GlobalReplace(&name, kAtEnds, "");
  return name;
}

bool names_host(const std::string& certificate_pem, const std::string& host) {
  const auto chain = parse_certificates(certificate_pem);
  if (!chain) return false;
  X509* leaf = chain->front().get();
  return X509_check_ip_asc(leaf, host.c_str(), 0) == 1 ||
         X509_check_host(leaf, host.data(), host.size(), 0, nullptr) == 1;
}

Result<> check_can_serve(const std::string& certificate_pem, std::string_view what) {
  const auto chain = parse_certificates(certificate_pem);
  PLEDGER_TRY(chain);
  if (X509_check_purpose(chain->front().get(), X509_PURPOSE_SSL_SERVER, 0) == 1) return {};
  return fail("bad_certificate",
              fmt::format("{}: the certificate is not a server's; issue one with --host", what));
}

Result<> check_issuer(const std::string& certificate_pem, const std::string& authority_pem,
                      std::string_view what) {
  const auto chain = parse_certificates(certificate_pem);
  const auto roots = parse_certificates(authority_pem);
  PLEDGER_TRY(chain);
  PLEDGER_TRY(roots);
  for (const Certificate& root : *roots) {
    if (X509_verify(chain->front().get(), X509_get0_pubkey(root.get())) == 1) return {};
    take_openssl_error();
  }
  return fail("bad_certificate", fmt::format("{}: the certificate is not from {}", what,
                                             common_name_of(roots->front().get())));
}

Result<std::chrono::sys_seconds> expiry_of(const std::string& certificate_pem) {
  const auto chain = parse_certificates(certificate_pem);
  PLEDGER_TRY(chain);
  std::tm calendar{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(chain->front().get()), &calendar) != 1) {
    return fail("bad_certificate", "the certificate's expiry is not a date");
  }
  return std::chrono::sys_seconds(std::chrono::seconds(timegm(&calendar)));
}

Result<> check_current(const std::string& certificate_pem, std::string_view what) {
  const auto expiry = expiry_of(certificate_pem);
  PLEDGER_TRY(expiry);
  if (*expiry >= std::chrono::system_clock::now()) return {};
  return fail("certificate_expired",
              fmt::format("{}: the certificate expired on {:%F}; its authority must renew it, with "
                          "`pledger certificate renew`",
                          what, fmt::gmtime(expiry->time_since_epoch().count())));
}

Result<Identity> read_identity(const std::filesystem::path& path) {
  const auto pem = read_text_file(path);
  PLEDGER_TRY(pem);
  const auto parsed = parse_identity({*pem, *pem});
  if (!parsed) return fail(parsed.error().code, path.string() + ": " + parsed.error().message);
  return to_identity(*parsed);
}

Result<> write_identity(const std::filesystem::path& path, const Identity& identity) {
  return write_file(path, as_bytes(identity.certificate_pem + identity.key_pem),
                    Access::owner_only);
}

}  // namespace pledger::net
