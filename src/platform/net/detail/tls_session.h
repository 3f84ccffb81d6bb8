#pragma once

#include "net/detail/openssl.h"
#include "net/tls.h"

namespace pledger::net {

// One end of a TLS connection, with no socket: bytes in, bytes out. So one system call can move
// many records, where Asio's own TLS stream makes one for each.
class TlsSession {
 public:
  static constexpr size_t kRecordBytes = 16 << 10;
  // RFC 8446, section 5.5, allows one AES-GCM key 2^24.5 records.
  static constexpr size_t kRecordsForOneKey = 1 << 18;

  explicit TlsSession(const Tls& tls);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  void begin_as_server();
  // With an empty `host`, any name will do.
  void begin_as_client(const std::string& host);
  bool is_established() const;

  // An urgent client asks the server to keep its connection apart from bulk transfers.
  void offer_http2(bool is_urgent);
  static int choose_protocol(SSL* ssl, const uint8_t** chosen, uint8_t* size,
                             const uint8_t* offered, unsigned offered_size, void*);
  bool speaks_http2() const;
  bool has_urgent_client() const { return has_urgent_client_; }

  // The view must last until `decrypt` has returned 0.
  void receive(ByteView encrypted) { incoming_ = encrypted; }
  // Advances the handshake too. Returns 0 when it needs more input.
  Result<size_t> decrypt(std::span<uint8_t> plain);
  // Appends to `wire` what TLS itself has to send, such as its handshake, and then `plain`.
  Result<> encrypt(ByteView plain, Bytes& wire);
  bool has_outgoing() const { return !outgoing_.empty(); }

  std::optional<Fingerprint> peer_root() const;  // None for a stranger.
  std::string peer_name(int kind = NID_commonName) const;

 private:
  static const BIO_METHOD* memory_method();
  size_t take_incoming(std::span<uint8_t> into);
  Error describe_failure() const;

  Owned<SSL, SSL_free> ssl_;  // Null with Tls::none, and the bytes then pass unchanged.
  bool has_urgent_client_ = false;
  size_t records_under_key_ = 0;  // That it has sent.
  ByteView incoming_;
  Bytes outgoing_;
  Bytes* sink_ = &outgoing_;  // Where OpenSSL writes.
};

}  // namespace pledger::net
