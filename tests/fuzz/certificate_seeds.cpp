// Writes a signing request and a certificate into a folder, as DER.
#include <absl/strings/escaping.h>

#include "base/check.h"
#include "base/files.h"
#include "net/certifying.h"

int main(int argc, char** argv) {
  using namespace pledger;
  PLEDGER_CHECK(argc == 2);
  const auto write = [&](const char* name, const std::string& pem) {
    const size_t start = pem.find('\n');
    std::string der;
    PLEDGER_CHECK(absl::Base64Unescape(pem.substr(start, pem.find('-', start) - start), &der));
    PLEDGER_CHECK(write_file(std::filesystem::path(argv[1]) / name, as_bytes(der)).has_value());
  };
  const std::string request = net::make_request().request_pem;
  write("request", request);
  write("certificate", net::sign_request(net::make_authority("another"), {.name = "loom"}, request,
                                         net::Address{"office.example", 7600})
                           .value());
}
