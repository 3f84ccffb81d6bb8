// The clerks' page. Its files hold nothing of the party, so anyone may load them.
#include "service/api/page_files.h"
#include "service/api/routes.h"

namespace pledger::service {
namespace {

std::string_view type_of(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/html; charset=utf-8";
}

Result<> serve(Context&, const Call::Ptr& call) {
  auto page = page_at(call->request.path());
  if (!page) return fail("not_found", "the page has no such file");
  call->send(std::move(*page));
  return {};
}

}  // namespace

std::optional<net::HttpReply> page_at(std::string_view path) {
  constexpr std::string_view kFolder = "/web/";
  if (path != "/" && !path.starts_with(kFolder)) return std::nullopt;
  const std::string name(path == "/" ? "index.html" : path.substr(kFolder.size()));
  const auto file = page_files().find(name);
  if (file == page_files().end()) return std::nullopt;
  return net::make_reply(200, type_of(name), file->second);
}

Routes page_routes() {
  // Mail programs add parameters of their own to a link, and the page reads none.
  return {with_query({"GET", "/", Anyone{}, serve}), {"GET", "/web/{file}", Anyone{}, serve}};
}

}  // namespace pledger::service
