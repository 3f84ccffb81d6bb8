// The office's service that prolongs the certificates which it has signed.
#pragma once

#include "net/http_server.h"

namespace pledger::net {

struct RenewalOptions {
  Identity authority;
  Address listen;
  std::vector<std::string> hosts;  // By which it is reached.
  std::filesystem::path barred;    // Names, one on each line. It is read for each call.
};

Result<std::unique_ptr<HttpServer>> serve_renewals(const RenewalOptions& options);

}  // namespace pledger::net
