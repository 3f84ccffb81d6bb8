#pragma once

#include "net/mesh.h"

namespace pledger {

// Two peers that know each other.
inline std::array<net::MeshOptions, 2> make_mesh_pair(const std::array<net::Address, 2>& at) {
  std::array<net::MeshOptions, 2> pair;
  for (net::PeerId id = 0; id < 2; ++id) {
    const net::Identity authority = net::make_authority("peer");
    pair[id].self = id;
    pair[id].listen = at[id];
    pair[id].identity = net::issue(authority, {.name = "peer"}).value();
    for (auto& each : pair) each.peers.push_back({at[id], authority.certificate_pem});
  }
  return pair;
}

}  // namespace pledger
