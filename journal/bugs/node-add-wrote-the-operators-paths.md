# `node add` wrote the paths of the operator's machine

**Found by** the testers of connectors and of the operator's tools.

**What broke.** `key_file = "archive.key"` became an absolute path in the new config, and the node did not start on its host. So did every other relative path.

**Cause.** The command wrote out a config whose paths had been resolved when it was loaded.

**Fix.** With `--config`, it loads the model without resolving any path. It also says so if the model has public mail certificates, which the new node does not get.

**Cost.** A new config on the model's own host needs those files beside it.

**Tests.** `test_the_new_config_has_the_models_paths_as_they_are_written`.
