//! Kept inputs, on a grid that is still in format 4.

use assay_api::UploadRoom;
use assay_dataflow::DatasetName;

use super::*;

impl Grid {
    async fn open_keeping(&self, key: &str, datasets: Vec<DatasetName>) -> Result<Upload, Error> {
        let room = UploadRoom { datasets, keep_input: true, ..Default::default() };
        let (key, fingerprint) = (key.into(), Hash::of(b"request"));
        let upload = NewUpload { room, key, fingerprint, draft: pipeline(), expected_bytes: 0, sources: 0 };
        self.root.open_upload(&upload).await
    }

    async fn dataset(&self, key: &str) -> DatasetName {
        let id = self.open_keeping(key, Vec::new()).await.unwrap().id;
        self.root.submit_upload(&submission(id, b"reads")).await.unwrap();
        self.root.cancel(id).await.unwrap().dataset.unwrap()
    }

    async fn edit_mark(&self) -> u64 {
        let edits = reqwest::Client::new().get(format!("{}/v1/edits", self.url)).bearer_auth(ROOT_TOKEN);
        edits.send().await.unwrap().json::<assay_api::Edits>().await.unwrap().mark
    }
}

/// It might exist, and be another's, by the time that the order is applied.
#[tokio::test]
async fn the_deletion_of_a_dataset_that_does_not_exist_is_not_logged() {
    let grid = Grid::start().await;
    let (stranger, before) = (grid.client(Scope::Submit).await, grid.edit_mark().await);
    let name = DatasetName::of(JobId(1), Hash::of(b"input"));
    assert_eq!(cause(stranger.delete_dataset(name).await), Some(Cause::NotFound));
    assert_eq!(grid.edit_mark().await, before);
}

#[tokio::test]
async fn a_deletion_takes_eight_digits_and_only_its_own_copies_are_told_that_it_is_done() {
    let grid = Grid::start().await;
    let (name, mark) = (grid.dataset("key").await.to_string(), grid.edit_mark().await);
    for (digits, nonce, status) in [(1, 7, 400), (8, 7, 200), (8, 7, 200), (16, 8, 404)] {
        let request = reqwest::Client::new().delete(format!("{}/v1/datasets/{}", grid.url, &name[..digits]));
        let request =
            request.bearer_auth(ROOT_TOKEN).header(assay_api::EDIT_HEADER, format!("{mark} {nonce}"));
        assert_eq!(request.send().await.unwrap().status().as_u16(), status);
    }
}

#[tokio::test]
async fn the_list_of_datasets_is_made_as_it_is_read_and_gives_a_pinned_one_no_expiry() {
    let grid = Grid::start().await;
    grid.root
        .set_retention(assay_api::NewRetention { seconds: Some(86_400), delete_older: false })
        .await
        .unwrap();
    let keys: Vec<_> = (0..20).map(|number| number.to_string()).collect();
    let names = futures::future::join_all(keys.iter().map(|key| grid.dataset(key))).await;
    grid.open_keeping("reader", vec![names[0]]).await.unwrap();
    let listed = grid.root.datasets().await.unwrap();
    assert_eq!(listed.len(), names.len());
    assert!(listed.iter().all(|dataset| dataset.expires_at.is_none() == (dataset.id == names[0])));

    let request = reqwest::Client::new().get(format!("{}/v1/datasets", grid.url)).bearer_auth(ROOT_TOKEN);
    assert_eq!(request.send().await.unwrap().content_length(), None);
}

#[tokio::test]
async fn an_upload_that_names_too_many_datasets_is_not_logged() {
    let grid = Grid::start().await;
    let (name, before) = (grid.dataset("key").await, grid.edit_mark().await);
    assert_eq!(cause(grid.open_keeping("many", vec![name; 50_000]).await), Some(Cause::Invalid));
    assert_eq!(grid.edit_mark().await, before);
}
