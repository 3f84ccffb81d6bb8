#include "net/detail/tls_session.h"

#include <openssl/err.h>

#include "base/check.h"

namespace pledger::net {
namespace {

// ALPN lists. The second name only marks the client, so a server that does not know it still
// agrees.
constexpr std::string_view kHttp2 = "\x02h2";
constexpr std::string_view kUrgentHttp2 = "\x02h2\x06urgent";

}  // namespace

TlsSession::TlsSession(const Tls& tls) {
  if (tls.is_none()) return;
  ssl_.reset(SSL_new(tls.context()));
  BIO* memory = BIO_new(memory_method());
  PLEDGER_CHECK(ssl_ && memory != nullptr);
  BIO_set_data(memory, this);
  BIO_set_init(memory, 1);
  SSL_set_bio(ssl_.get(), memory, memory);
  SSL_set_app_data(ssl_.get(), this);
  if (const auto own = tls.own_identity()) {
    SSL_certs_clear(ssl_.get());
    PLEDGER_CHECK(
        SSL_use_cert_and_key(ssl_.get(), own->certificate(), own->key.get(), nullptr, 1) == 1);
    for (size_t index = 1; index < own->chain.size(); ++index)
      PLEDGER_CHECK(SSL_add1_chain_cert(ssl_.get(), own->chain[index].get()) == 1);
  }
}

// OpenSSL's own memory BIO would copy every byte once more, each way.
const BIO_METHOD* TlsSession::memory_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session");
    BIO_meth_set_read(method, [](BIO* bio, char* out, int wanted) {
      auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      BIO_clear_retry_flags(bio);
      if (session.incoming_.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      return static_cast<int>(
          session.take_incoming({reinterpret_cast<uint8_t*>(out), static_cast<size_t>(wanted)}));
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      Bytes& sink = *static_cast<TlsSession*>(BIO_get_data(bio))->sink_;
      const auto* bytes = reinterpret_cast<const uint8_t*>(data);
      sink.insert(sink.end(), bytes, bytes + size);
      return size;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

size_t TlsSession::take_incoming(std::span<uint8_t> into) {
  const size_t size = std::min(incoming_.size(), into.size());
  std::copy_n(incoming_.begin(), size, into.begin());
  incoming_ = incoming_.subspan(size);
  return size;
}

void TlsSession::begin_as_server() {
  if (ssl_) SSL_set_accept_state(ssl_.get());
}

void TlsSession::begin_as_client(const std::string& host) {
  PLEDGER_CHECK(ssl_ != nullptr);
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  X509_VERIFY_PARAM* checks = SSL_get0_param(ssl_.get());
  if (!host.empty() && X509_VERIFY_PARAM_set1_ip_asc(checks, host.c_str()) != 1) {
    PLEDGER_CHECK(X509_VERIFY_PARAM_set1_host(checks, host.data(), host.size()) == 1);
    SSL_set_tlsext_host_name(ssl_.get(), host.c_str());
  }
  ERR_clear_error();
  SSL_connect(ssl_.get());
}

bool TlsSession::is_established() const { return !ssl_ || SSL_is_init_finished(ssl_.get()) == 1; }

void TlsSession::offer_http2(bool is_urgent) {
  const ByteView offer = as_bytes(is_urgent ? kUrgentHttp2 : kHttp2);
  PLEDGER_CHECK(SSL_set_alpn_protos(ssl_.get(), offer.data(), offer.size()) == 0);
}

// A client gets HTTP/2 only if it offers no other version, so browsers and curl keep to HTTP/1.1.
int TlsSession::choose_protocol(SSL* ssl, const uint8_t** chosen, uint8_t* size,
                                const uint8_t* offered, unsigned offered_size, void*) {
  const std::string_view offer = as_text({offered, offered_size});
  if (offer != kHttp2 && offer != kUrgentHttp2) return SSL_TLSEXT_ERR_NOACK;
  static_cast<TlsSession*>(SSL_get_app_data(ssl))->has_urgent_client_ = offer == kUrgentHttp2;
  *size = offered[0];
  *chosen = offered + 1;
  return SSL_TLSEXT_ERR_OK;
}

bool TlsSession::speaks_http2() const {
  if (!ssl_) return false;
  const uint8_t* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &name, &size);
  return as_text({name, size}) == "h2";
}

Result<size_t> TlsSession::decrypt(std::span<uint8_t> plain) {
  if (!ssl_) return take_incoming(plain);
  if (incoming_.empty() && SSL_pending(ssl_.get()) == 0) return 0;
  size_t size = 0;
  if (ERR_peek_error() != 0) ERR_clear_error();  // Clearing even an empty queue is slow.
  if (SSL_read_ex(ssl_.get(), plain.data(), plain.size(), &size) == 1) return size;
  const int error = SSL_get_error(ssl_.get(), 0);
  if (error == SSL_ERROR_WANT_READ) return 0;
  if (error == SSL_ERROR_ZERO_RETURN) return fail("closed", "closed by the other end");
  return fail(describe_failure());
}

Result<> TlsSession::encrypt(ByteView plain, Bytes& wire) {
  wire.insert(wire.end(), outgoing_.begin(), outgoing_.end());
  outgoing_ = Bytes();
  if (!ssl_ || plain.empty()) {
    wire.insert(wire.end(), plain.begin(), plain.end());
    return {};
  }
  if (records_under_key_ >= kRecordsForOneKey) {
    // The write below begins with the update. Each end looks after its own key.
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1)
      return fail(describe_failure());
    records_under_key_ = 0;
  }
  records_under_key_ += (plain.size() + kRecordBytes - 1) / kRecordBytes;
  size_t written = 0;
  sink_ = &wire;
  const int outcome = SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &written);
  sink_ = &outgoing_;
  if (outcome != 1) return fail(describe_failure());
  return {};
}

Error TlsSession::describe_failure() const {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string message = take_openssl_error();
  if (const long verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    return {"untrusted_certificate", message + ": " + X509_verify_cert_error_string(verdict)};
  }
  switch (reason) {
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
      return {"certificate_expired", message};
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    case SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED:
      return {"certificate_rejected", message};
    default:
      return {"tls", message};
  }
}

std::optional<Fingerprint> TlsSession::peer_root() const {
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(ssl_.get());
  if (chain == nullptr || SSL_get_verify_result(ssl_.get()) != X509_V_OK) return std::nullopt;
  return fingerprint_of(sk_X509_value(chain, sk_X509_num(chain) - 1));
}

std::string TlsSession::peer_name(int kind) const {
  const X509* certificate = ssl_ ? SSL_get0_peer_certificate(ssl_.get()) : nullptr;
  return certificate != nullptr ? name_in(certificate, kind) : std::string();
}

}  // namespace pledger::net
