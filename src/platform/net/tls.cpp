#include "net/tls.h"

#include "base/check.h"
#include "net/detail/tls_session.h"
#include "net/identity_file.h"

namespace pledger::net {
namespace {

Result<> show(SSL_CTX* context, const Identity& identity) {
  const auto parsed = parse_identity(identity);
  PLEDGER_TRY(parsed);
  bool used = SSL_CTX_use_certificate(context, parsed->certificate()) == 1 &&
              SSL_CTX_use_PrivateKey(context, parsed->key.get()) == 1;
  for (size_t index = 1; index < parsed->chain.size(); ++index) {
    used = used && SSL_CTX_add1_chain_cert(context, parsed->chain[index].get()) == 1;
  }
  if (!used) return fail("bad_certificate", "the certificate is unfit: " + take_openssl_error());
  return {};
}

Result<> trust(SSL_CTX* context, const std::string& roots_pem) {
  const auto roots = parse_certificates(roots_pem);
  PLEDGER_TRY(roots);
  for (const Certificate& root : *roots) {
    PLEDGER_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), root.get()) == 1);
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return {};
}

// The session keeps the error all the same, and so knows the peer for a stranger.
int admit_stranger(int is_verified, X509_STORE_CTX* check) {
  const int error = X509_STORE_CTX_get_error(check);
  return is_verified == 1 ||
         (error != X509_V_ERR_CERT_HAS_EXPIRED && error != X509_V_ERR_CERT_NOT_YET_VALID);
}

int admit_expired(int is_verified, X509_STORE_CTX* check) {
  if (is_verified == 1 || X509_STORE_CTX_get_error(check) != X509_V_ERR_CERT_HAS_EXPIRED ||
      X509_STORE_CTX_get_error_depth(check) != 0) {
    return is_verified;
  }
  X509_STORE_CTX_set_error(check, X509_V_OK);
  return 1;
}

}  // namespace

std::shared_ptr<const ParsedIdentity> Tls::own_identity() const {
  return file_ ? file_->newest() : own_identity_;
}

Tls Tls::none() {
  Tls tls;
  tls.is_none_ = true;
  return tls;
}

Result<Tls> Tls::make(const TlsOptions& options) {
  Tls tls;
  tls.any_host_ = options.any_host;
  if (options.identity) tls.file_ = options.identity->file;
  tls.context_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = tls.context();
  PLEDGER_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // Every TLS 1.3 peer has one of these. P-384, which some systems put first, is many times slower.
  SSL_CTX_set1_groups_list(context, "X25519:P-256");
  // An idle connection then holds no record buffers.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Connections last long, and a resumed one would skip the check of its certificate.
  SSL_CTX_set_num_tickets(context, 0);
  // The size of a member's certificate would show the length of its name.
  SSL_CTX_set_record_padding_callback(context, [](SSL* ssl, int type, size_t bytes, void*) {
    constexpr size_t kBlock = 1024;
    const bool may_be_certificate = type == SSL3_RT_HANDSHAKE && bytes > kBlock / 4;
    return may_be_certificate && SSL_is_server(ssl) == 0 ? kBlock - (bytes % kBlock) : 0;
  });
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_alpn_select_cb(context, TlsSession::choose_protocol, nullptr);

  if (options.identity) PLEDGER_TRY(show(context, *options.identity));
  for (const std::string& roots : options.roots_pem) PLEDGER_TRY(trust(context, roots));
  if (!options.needs_self_signed_roots) {
    X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  }
  if (options.admits_strangers) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, admit_stranger);
  } else if (options.admits_expired) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, admit_expired);
  }
  return tls;
}

Result<std::shared_ptr<ClientIssuer>> ClientIssuer::make(const Identity& authority) {
  auto parsed = parse_identity(authority);
  PLEDGER_TRY(parsed);
  const auto tls = Tls::make({.roots_pem = {authority.certificate_pem}});
  PLEDGER_TRY(tls);
  auto issuer = std::make_shared<ClientIssuer>();
  issuer->shared_ = *tls;
  issuer->authority_ = std::make_shared<ParsedIdentity>(std::move(*parsed));
  return issuer;
}

Result<Tls> ClientIssuer::issue(const std::string& name) {
  const std::lock_guard lock(mutex_);
  auto identity = issue_parsed(*authority_, client_leaf(name));
  PLEDGER_TRY(identity);
  Tls tls = shared_;
  tls.own_identity_ = std::make_shared<ParsedIdentity>(std::move(*identity));
  return tls;
}

}  // namespace pledger::net
