#include <thread>

#include "base/temp_dir.h"
#include "cli/lab/verbs.h"
#include "cli/stop_signal.h"
#include "demo/demo.h"

namespace pledger::cli {
namespace {

struct DemoOptions {
  std::filesystem::path folder;
  uint32_t proving_ms = 1000;
  bool has_archive = false;
};

Result<> run_demo(const DemoOptions& options) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // So that progress shows through a pipe.
  const std::chrono::milliseconds proving_time(options.proving_ms);
  if (!options.folder.empty()) return demo::run(options.folder, proving_time, options.has_archive);

  const auto stop = std::make_shared<StopSignal>();
  const TempDir folder;
  // On Ctrl-C the cluster's processes end with this one, but their files would stay.
  std::thread([stop, path = folder.path()] {
    stop->wait();
    std::error_code ignored;
    remove_all(path, ignored);
    std::_Exit(1);
  }).detach();
  return demo::run(folder.path(), proving_time, options.has_archive);
}

}  // namespace

void add_demo_verb(CLI::App& app) {
  auto options = std::make_shared<DemoOptions>();
  CLI::App* verb = app.add_subcommand(kDemo.name, kDemo.help);
  verb->add_option("--dir", options->folder, "Keep the cluster's files in this folder");
  verb->add_option("--proving-ms", options->proving_ms, "The CPU time of a proof")
      ->capture_default_str();
  verb->add_flag("--archive", options->has_archive, "Also run an archive, on a folder");
  on_run(*verb, [options] { return run_demo(*options); });
}

}  // namespace pledger::cli
