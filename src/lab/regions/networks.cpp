#include "regions/networks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <fstream>
#include <future>

#include "base/files.h"
#include "base/temp_dir.h"
#include "process/process.h"

namespace pledger::regions {
namespace {

auto refused(std::string_view what) {
  return fail("no_namespaces",
              fmt::format("cannot {}: {}. Regions need network namespaces and /dev/net/tun", what,
                          std::generic_category().message(errno)));
}

std::string device_to(RegionId region) { return fmt::format("to{}", region); }

}  // namespace

Result<> leave_the_machines_network() {
  if (geteuid() == 0 && unshare(CLONE_NEWNET) == 0) return {};
  const std::array<std::pair<const char*, std::string>, 3> as_root{
      {{"/proc/self/setgroups", "deny"},
       {"/proc/self/uid_map", fmt::format("0 {} 1", geteuid())},
       {"/proc/self/gid_map", fmt::format("0 {} 1", getegid())}}};
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return refused("make a user namespace");
  for (const auto& [file, text] : as_root) {
    if (!(std::ofstream(file) << text << std::flush)) return refused(fmt::format("write {}", file));
  }
  return {};
}

Result<std::unique_ptr<Networks>> Networks::open(size_t regions,
                                                 const std::string& congestion_control) {
  std::unique_ptr<Networks> made(new Networks(regions));
  for (RegionId region = 0; region <= regions; ++region) {
    // A thread has a namespace of its own, and so this one's stays as it is.
    PLEDGER_TRY(
        std::async(std::launch::async, &Networks::make_namespace, made.get(), region).get());
    PLEDGER_TRY(made->configure(region, congestion_control));
  }
  for (const auto& [ends, device] : made->devices_) {
    made->links_.try_emplace(ends, device.get(), made->devices_.at({ends.second, ends.first}).get(),
                             made->links_.size());
  }
  return made;
}

Result<> Networks::make_namespace(RegionId region) {
  if (region < regions_ && unshare(CLONE_NEWNET) != 0) return refused("make a network namespace");
  if (namespaces_.emplace_back(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)).get() < 0)
    return refused("open a network namespace");
  for (RegionId other = 0; other <= regions_; ++other) {
    if (other == region) continue;
    Descriptor device(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    ifreq request{};
    device_to(other).copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
    if (device.get() < 0 || ioctl(device.get(), TUNSETIFF, &request) != 0)
      return refused("make a TUN device");
    devices_.emplace(Ends{region, other}, std::move(device));
  }
  return {};
}

// Congestion control is set on the routes, so that it does not depend on the machine's default.
Result<> Networks::configure(RegionId region, const std::string& congestion_control) const {
  std::string commands = fmt::format("link set lo up\naddress add {}/32 dev lo\n", host_of(region));
  for (RegionId other = 0; other <= regions_; ++other) {
    if (other == region) continue;
    commands +=
        fmt::format("link set {0} up txqueuelen 20000\nroute add {1} dev {0} src {2} congctl {3}\n",
                    device_to(other), host_of(other), host_of(region), congestion_control);
  }
  const TempDir folder;
  PLEDGER_TRY(write_file(folder.path() / "commands", as_bytes(commands)));
  std::vector<std::string> command = prefix_of(region);
  command.insert(command.end(), {"ip", "-batch", folder.path() / "commands"});
  const auto ip =
      process::Process::spawn(command, folder.path() / "log", process::Tie::dies_with_us);
  PLEDGER_TRY(ip);
  ip->await_end(std::chrono::steady_clock::time_point::max());
  const std::string complaint = process::end_of_log(folder.path() / "log");
  if (complaint.empty()) return {};
  return fail("no_namespaces",
              "`ip`, of the package iproute2, could not set a region up:\n" + complaint);
}

std::string Networks::host_of(RegionId region) { return fmt::format("10.200.{}.1", region); }

std::vector<std::string> Networks::prefix_of(RegionId region) const {
  return {"nsenter", fmt::format("--net=/proc/{}/fd/{}", getpid(), namespaces_.at(region).get())};
}

void Networks::set(const std::function<Conditions(RegionId, RegionId)>& conditions_of) {
  for (auto& [ends, link] : links_) {
    if (std::max(ends.first, ends.second) < regions_)
      link.set(conditions_of(ends.first, ends.second));
  }
}

Carried Networks::take_count() {
  Carried all;
  for (auto& [ends, link] : links_) {
    if (std::max(ends.first, ends.second) < regions_) all.add(link.take_count());
  }
  return all;
}

}  // namespace pledger::regions
