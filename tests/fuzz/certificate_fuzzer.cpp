// What strangers send the office: a certificate to renew, or a signing request. The input is DER.
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/bytes.h"
#include "base/check.h"
#include "net/certifying.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  static const net::Identity office = net::make_authority("office");
  const std::string digits = absl::Base64Escape(std::string(as_text({data, size})));
  const auto as_pem = [&](std::string_view kind) {
    return fmt::format("-----BEGIN {0}-----\n{1}\n-----END {0}-----\n", kind, digits);
  };
  if (net::facts_of(as_pem("CERTIFICATE")))
    PLEDGER_CHECK(!net::prolong(office, as_pem("CERTIFICATE")));

  const auto issued =
      net::sign_request(office, {.name = "loom"}, as_pem("CERTIFICATE REQUEST"), {});
  if (!issued) return 0;
  PLEDGER_CHECK(net::facts_of(*issued).value().name == "loom");
  PLEDGER_CHECK(net::prolong(office, *issued).has_value());
  return 0;
}
