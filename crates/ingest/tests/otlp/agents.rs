//! The settings on which the supplied agents would otherwise drop records.

#[test]
fn the_supplied_agents_queue_on_disk_retry_for_ever_and_batch_by_bytes() {
    let collector = ["otel-collector.yaml", "otel-collector-files.yaml"];
    for (files, storage, batcher) in [
        (collector, "file_storage", "batch]"),
        (["config.alloy", "files.alloy"], "otelcol.storage.file", "processor.batch"),
    ] {
        let [exporter, reader] = files.map(|name| {
            let text = std::fs::read_to_string(format!("../../deploy/agents/{name}")).unwrap();
            text.replace([' ', '"'], "").replace('=', ":")
        });
        let storage = format!("storage:{storage}");
        for setting in
            [&storage, "block_on_overflow:true", "max_elapsed_time:0s", "max_size:4194304"]
        {
            assert!(exporter.contains(setting), "{files:?} lack {setting}");
        }
        assert!(reader.contains("max_elapsed_time:0") && reader.contains("host.name"), "{files:?}");
        assert!(!(exporter + &reader).contains(batcher), "{files:?}");
    }
}
